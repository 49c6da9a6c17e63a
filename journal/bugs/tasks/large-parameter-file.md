# A large parameter file ended every node, again after each restart

**Found by** an independent test of operations.

**Symptom.** A deploy of a 200 MiB file to three nodes with four cores and the default heap caused 36 exits in 90 s. No other version could be deployed meanwhile.

**Cause.** Each core's instance of the pipeline gets its own copy of the file, and they exceeded the heap. The `OutOfMemoryError` halted each worker before it
reported the load, so the candidate stayed in Raft, and each restarted worker loaded it again.

**Fix.** `HeapGuard` refuses a copy that would leave less than a fifth of the heap, and names `-Xmx` and `--cores`. If a definition exhausts the heap in another way,
the worker reports the failed load before the JVM's options end it, which drops the candidate.

The guard first refused the replacement of such a file on one core, which the second release could do. `JarLoader` now keeps the original on disk, so the heap holds one copy less.
Two deploys of different 200 MiB files then passed on `ebb local` with the default heap.

**Tests.** `HeapGuardTest`, `ParameterFileIT` and `OversizedVersionTest`.

**Cost.** A full collection before a copy that seems not to fit. Its pause was not measured.
