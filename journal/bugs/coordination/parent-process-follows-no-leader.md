# A node with both roles had its machine's time, and its first list of coordinators

**Found by** an independent test of the coordinators, as three bugs. Records written to such a node's HTTP port were 2 hours old, like its clock, and became late.
After `ebb coordinators replace`, it answered 503 whenever the new coordinator led. An id could not move to another address.

**Cause.** Only a joined session set the cluster's clock and updated the list, and it runs in the worker's process. The HTTP port and the coordinator are in the parent.

**Fix.** Every `LeaderConnection` applies the leader's time, and the parent keeps one open, as does the process of `ebb local`.

`ebb restore --shards` still takes its machine's time, since no cluster exists yet. The backup's time would shorten the TTL of the records in flight, which `ReshardingTimeTest` forbids.

**Cost.** One more session at the leader for each such node.

**Test.** `CoordinatorChangesTest.processThatFollowsTheLeaderGetsItsCoordinatorsAndTime`.
