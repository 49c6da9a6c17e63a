# `ebb coordinators remove` could end the quorum

**Found by** an independent check of the assumptions about Ratis. One follower's disk was full, so its process ran but its Raft log had failed. It was listed as `follower`,
the removal of the other follower was accepted, and the cluster had no leader.

**Cause.** The check took a member that is not fenced for one that takes part in Raft. A new configuration counts as soon as it is appended.

**Fix.** The leader commits an empty command, and counts the followers that acknowledge it within a second. The list uses the same test, and a leader that is removed hands over to one of them.
A follower that fails between the test and the change still ends the quorum, as it would a moment later.

**Cost.** Each listing commits one entry, and takes a second if a running coordinator is behind.

**Tests.** `CoordinatorChangesTest.countsARunningCoordinatorWhoseRaftLogHasFailedAsDown`, and `RatisMembershipTest.findsOnlyTheFollowersThatStoreTheLatestEntry`.
