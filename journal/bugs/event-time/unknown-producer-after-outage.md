# A new producer can return after the wait for it has ended

**Found by** reading. After a failover, a partition waited 12 s for producers that it does not know. One whose first batch went to the silent worker waits 30 or 60 s by default.
Unit tests of both trackers showed it. With default timeouts for the short-lived producers, 100 seeds of the ordered feeds did not.

**Fix for joins.** They always wait 72 s, or until the failed node's return has shortened that. Waiting delays none of their outputs, and their loss would be silent.
The test is `SendTimeTrackerTest.waitsOneRequestTimeoutForUnknownProducer`.

**Windows still wait 12 s.** Taking the long wait where short-lived producers had lately replaced each other was built, and removed: four cases of `WatermarkStallTest`
then closed no window in time. It would also miss a single new producer, and no wait covers one that keeps stale metadata for minutes. A late record is reported, and the recommended timeouts prevent it.
