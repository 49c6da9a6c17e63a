# The test of a silent worker passed by its seed

**Found by** a change that read the simulated clock a few more times, which shifts every later random draw.

**Cause.** `GrayFailureTest.keepsASilentWorkerWhileAnotherDelaysItsProducers` needs a worker that delays its producers all the time. Its stalls of 150 ms were below the 250 ms from which an answer counts as delayed.
In the gaps, the leader rightly fenced the worker that no client reached. Without that change, the test failed for 12 of 20 seeds.

**Fix.** The stalls last 300 ms, and the test passes for all 20. Without the rule in `ClientReachability.recordReport`, it fails for 9 of 10.
