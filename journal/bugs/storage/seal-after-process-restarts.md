# A seal waited for an absent replica although a restarted one had every entry

**Found by** a review of the documented limits. If the processes of a segment's replicas all restarted and one never returned, the tasks [waited for an operator](../../decisions/seal-waits-for-every-replica.md).

**Cause.** Every restarted replica counted as possibly old. The witness in tmpfs could show that a file is behind, but not that it is current: it might have missed a write, or been begun after a reboot.

**Fix.** The process that creates a segment marks its witness as complete, and deletes it if a write fails. A file whose intact entries reach a complete witness counts as that of a replica which has not restarted.

Reading found two traps. A closed replica could still acknowledge a write in progress, which its witness no longer recorded, so a close now seals.
And `ebb recover` must keep the longest extent, which a lost seal may have chosen, so it ignores the confirmation.

Simulation seed 73100202 then gave a wrong sum: an old disk was confirmed, and four acknowledged entries were cut off. The simulated tmpfs was an ordinary disk, on which a torn power loss
had kept an earlier value of the witness. That was harmless while a witness could only accuse. A power loss now empties it, as it does `/dev/shm`. Like the coordinators' witness, this one must be in memory.

**Cost.** One write to tmpfs per new segment, and one byte more per sync. The response carries the confirmation from feature level 5.

**What remains.** If those machines have rebooted, two old disks and a late third look the same as two current disks and a lost third, so the seal waits. `SealTest.twoOldDisksAndALateThirdLoseNothing` requires that.

**Test.** `SealTest.sealsWithoutAnAbsentReplicaIfARestartedProcessHasItsWholeFile`.
