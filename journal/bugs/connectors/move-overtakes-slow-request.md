# In a move, records overtook a slow HTTP request

**Found by** an independent test of the connectors. A request of 8 s during a drain gave the order 0, 2, 3, 4, 1.

**Cause.** The next writer took the partition after 1 s, although no fence stops such a sink. A preparation did the same, and so did a new lane on the same worker. A lane also gave up its release after 10 s.

**Fix.** A writer waits for any other lane on a live worker, a preparation leaves the cursors alone, and a stopped lane always releases.

**Test.** `SinkLaneTest.awaitsASlowWriteInEachMove`, `SinkPreparationTest`.

**Cost.** A move waits for the request. The wait ends after 5 minutes, since a plugin can hang, and a worker of 0.4.0 may never release.
