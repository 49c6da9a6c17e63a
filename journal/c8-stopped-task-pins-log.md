# C8: a stopped task kept its owner's log from being truncated

**Found by** an independent test of recovery. With one stopped task, the other tasks' input filled all disks.

**Cause.** Only a checkpoint advanced a task's range in its owner's log, and only a running task takes one.

**Fix.** Every 5 s, a worker commits `AdvanceOpenRanges` for the tasks that are stopped or have been recovering for 10 s, and have logged nothing. Their earlier ranges and faults stay.

**Remaining.** A log is truncated only at its start. A task that stops between a migration and its next checkpoint still needs a range of its source's log, which then grows, and keeps the source from being drained. Restarting the source ends the growth.

**Test.** `WaitingTaskTest.releasesTheLogOfItsOwner`.

**Cost.** One new command in the Raft log. Not measured.
