# After `ebb recover`, the status showed a lower feature level than the cluster wrote

**Found by** an independent test of the upgrades. The level was raised to 5 while the object store was down, and the coordinators lost their disks before the next upload. After `ebb recover`, `ebb feature-level` printed 4.
A coordinator that was then rolled back to 0.4.0 exited, since its log needed level 5. With the new release it resumed exactly.

**Cause.** Each process adopts the highest level that it reads, so the running workers raise the new coordinators. `ClusterState.getFeatureLevel` has only the snapshot's level.

**Fix.** The replicated state must not depend on a process's level, so the leader puts its level into the recovery's last step. By then it has read a message of every node that takes part.

**Test.** `ClusterStateTest.takesTheFeatureLevelOfTheRunningNodesInARecovery` checks the state alone, since all nodes of a simulation share one process's level. No test loses the disks of real processes after a raise.
