# `ebb recover` could demand `--accept-loss` for a deleted log

**Found by** a simulation seed, and [fixed in part](../../decisions/metadata-recovery.md#a-log-that-cannot-be-sealed) by naming the last 1,024 deleted logs in the snapshot.

**Cause.** Any other unknown log is taken for one that began after the snapshot. If what is left of it is damaged, the recovery reports a loss.

**Fix.** A join creates the log. So a log is deleted if the snapshot lacks it but has its writer as a member, or a later incarnation that the same disk lists. That needs feature level 5.
A simulation of the 1,024 deletions showed the bug, but took 117 s, so the test applies the commands directly.

**What remains.** The false alarm needs a log that is damaged in every copy, and either of these:

- It was deleted after the snapshot. Only the lost commands say that its tasks have checkpointed elsewhere.
- It precedes the last 1,024, and its writer's node has since joined with another disk, or 64 more times. A holder that was absent since the snapshot could date the file,
  but only by the *absence* of an incarnation's file, whose write may fail. A wrong guess would hide a real loss, so that was not built.

**Tests.** `LogAssessmentTest`, of which `ignoresTheLogOfAnEarlierIncarnationWhoseDiskIsGone` is expected to fail.
