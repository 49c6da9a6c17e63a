# A new producer can return after the wait for it has ended

**Found by** reading. After a failover, a partition waited 12 s for producers that it does not know. One whose first batch went to the silent worker waits 30 or 60 s by default.
Unit tests of both trackers showed it. With default timeouts for the short-lived producers, 100 seeds of the ordered feeds did not.

**Fix for joins.** They always wait 72 s, or until the failed node's return has shortened that. Waiting delays none of their outputs, and their loss would be silent.
The test is `SendTimeTrackerTest.waitsOneRequestTimeoutForUnknownProducer`.

**Fix for windows.** The new owner probes the failed one once. If that neither refuses the connection nor has rejoined after 12 s, each block prolongs the wait, until 60 s have passed. A migration meanwhile
passes that watch on. The test is `WatermarkStallTest.waitsForNewProducerWhileFailedOwnerIsSilent`. The price is that a lost machine delays windows by 72 to 84 s instead of 12 s. A killed process does not.

| Rejected | Why |
| --- | --- |
| The long wait where short-lived producers had lately replaced each other | Built: four cases of `WatermarkStallTest` closed no window in time. It also misses a single new producer. |
| Wait for producers that got metadata or an id, or that other partitions know | The silent worker may have given out both, and a producer that never writes to the partition cannot be seen to return. Not built. |
| A migration hands over a whole timeout | Built: the planner moved a task 0.9 s after its failover, and after a pause of 10 s windows missed a test's bound of 15 s. |

**The remaining cases.** Three were fixed later, with tests in `StallTrackerTest` and `PartitionWatermarkTest`.

| Case | Fix | Cost |
| --- | --- | --- |
| The silent worker returns within 12 s of the failover | Blocks prolong the wait from the failover on, so it lasts 12 s beyond the return. | Up to 12 s more after a short pause. |
| A pause or isolation without a failover | The worker prolongs the wait to the outage's length, up to a minute. | `WatermarkStallTest.waitsForReconnectBackoffAfterIsolation` expected windows 20 s after an isolation of 20 s. Its producer now returns after 17 s instead of 10, and windows follow within 10 s as before. |
| The next owner fails too | The partition stores whether its last block had a silent owner. The second failover then waits until 72 s after the first. | That wait. |

No wait covers a client that keeps stale metadata for minutes.
