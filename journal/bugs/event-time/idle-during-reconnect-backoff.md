# Partitions turned idle during a producer's reconnect backoff

**Found by** an independent test of recorded histories. Without coordinators, a worker with a paused log replica disconnected its clients. With an idle timeout of 2 or 3 s, 451 and 742 ordered records became late.

**Cause.** Refused connections raise librdkafka's backoff to 10 s. The stall ended at most 2 s after the tasks ran again, and the rest counted as idle time.

**Fix.** The end of a worker's isolation starts the same [wait for producers](idle-partition-outage.md) as a failover, of at least 12 s.

**Test.** `WatermarkStallTest.waitsForReconnectBackoffAfterIsolation`, which failed before. The script that found it has no late record in 5 trials, in two of which the producer returned over 7 s after the pause.

**Cost.** After an isolation, an idle partition of that worker delays windows by 12 to 60 s.
