# The moves of a scale-out held windows for 12 s

**Found by** reading the cost of [an earlier fix](move-to-returned-node.md). It took an active producer that sent nothing after the move, or had no id and so returned as another.

**Cause.** A worker took each start, and each pause of half a second, for an outage that leaves clients in a backoff for 72 s. If a released node returned at another IP address, as a pod does, the wait was 72 s.

**Fix.** The coordinators tell a joining node whether a client can have failed to reach it. None has if the node id and its Kafka address are new, or if a scale-in has drained and released them.
A pause counts for twice its length, as it does for a task's own producers. It takes effect at feature level 5.

| Rejected | Why |
| --- | --- |
| Wait only in a worker's first 12 s | A client that waits for a silent host starts its backoff up to a minute later. |
| Trust every released node | A failed worker is released too, once it has been replaced. |

**Test.** `ForwarderStallTest.waitsOneBackoffAfterAMigrationOnlyToAWorkerThatHasFailed`, `ClusterStateTest.knowsWhetherClientsMayHaveFailedToReachAJoiningNode`, `UptimeMeterTest`.

**Cost.** A member has one more flag. A node whose last incarnation has failed still counts as just returned, however long ago that was.
