# A container's restart did not end its quarantine

**Found by** an independent test of the core. A flapping worker in a PID namespace was restarted, and joined only after the remaining 60 s of its quarantine.

**Cause.** The leader recognized a restart by the process id, which repeats in a container. The new process also inherited the count of pauses.

**Fix.** A node's descriptor has a random number per process. Below feature level 5 only the process id is compared.

**Test.** `GrayFailureTest.restartEndsAQuarantineAlthoughTheProcessIdRepeats`. Simulated nodes now always have the same process id.
