# A move soon after a restart made a new producer late

**Found by** seed 5000610148 of the ordered feeds. All nodes were down for ten minutes, so a producer that had started meanwhile had a backoff of 10 s. Its first attempt after the restart met a move of its partition, and its second came 20 s after the restart.

**Cause.** The partition waited 12 s for unknown producers. A move to a worker that had just returned renewed only the waits for active ones.

**Fix.** Such a move also renews a pending wait for unknown producers, by one backoff. It takes effect at feature level 5.

**Test.** `PartitionWatermarkTest.renewsWaitOfFailoverAtMoveToReturnedNode`.

**Cost.** If a task moves to a returned node within 11 s of its failover, windows wait up to 23 s instead of 12 s.
