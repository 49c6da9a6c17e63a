# The moves back to a node that had returned made active producers' records late

**Found by** an independent test of the operators. A paused node rejoined. In the next 8 s, 86 to 252 records of 3 to 5 of 16 librdkafka producers were late.

**Cause.** The clients were still in their reconnect backoff for that node, of up to 10 s, and a partition waited 2 s after a short migration.

**Fix.** A worker that has [just had an outage](scale-out-holds-windows.md) has each task that it takes wait a whole backoff for its active producers. Each one's return ends its wait.
Waiting that long after every move was rejected: a producer that sends rarely would then delay windows by up to 12 s at each one.

**Tests.** `StallTrackerTest.waitsForActiveProducersAfterMoveToNodeThatHasJustReturned`, and `PartitionWatermarkTest.waitsOneBackoffForActiveProducersAfterMoveToReturnedNode`.

**Cost.** Such a move waits 12 s for a silent producer. At feature level 4, it always waits 12 s.
