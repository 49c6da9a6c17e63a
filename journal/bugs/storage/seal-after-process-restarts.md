# A seal waits for an absent replica although a restarted one has every entry (open)

**Found by** a review of the documented limits. If the processes of a segment's replicas all restarted and one never returned, the tasks [waited for an operator](../../decisions/seal-waits-for-every-replica.md).

**Cause.** Every restarted replica counted as possibly old. The witness in tmpfs could show that a file is behind, but not that it is current: it might have missed a write, or been begun after a reboot.

**The attempt,** commit `7d4317be`. The process that creates a segment marks its witness as complete, and deletes it if a write fails. A file whose intact entries reach a complete witness counts as that of a replica which has not restarted.

Reading found two traps. A closed replica could still acknowledge a write in progress, which its witness no longer recorded, so a close now seals.
And `ebb recover` must keep the longest extent, which a lost seal may have chosen, so it ignores the confirmation.

Simulation seed 73100202 then gave a wrong sum: an old disk was confirmed, and four acknowledged entries were cut off. A torn power loss had kept an earlier value of the simulated witness.
**Wrong guess:** that `/dev/shm` cannot do that, so that the simulation was to be changed.

**It was reverted,** with that change of the simulation. An independent test restored one node's directory together with its `/dev/shm`, as a container's checkpoint or a disk-backed volume does. The seal silently cut 30 of 60
acknowledged records, although both current replicas responded. Taking the longest extent of all responses would narrow that to the case in which the stale replica responds first, but one failed disk must never lose an event.
A witness that only accuses is harmless when it is stale. One that confirms is not.

**What no fix can reach.** If the machines have rebooted, two old disks and a late third look the same as two current disks and a lost third. `SealTest.twoOldDisksAndALateThirdLoseNothing` requires that wait.

**Test.** `SealTest.sealsWithoutAnAbsentReplicaIfARestartedProcessHasItsWholeFile`, which is expected to fail.
