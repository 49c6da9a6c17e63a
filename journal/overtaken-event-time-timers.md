# Records overtook due event-time timers

**Found by** an independent test of the pipeline API, without a fault: a timeout in event time lost 4,937 of 10,000 alerts.

**Cause.** The fix of [C5](c5-bounded-blocks.md) left due timers to the next block after 4 MiB of outputs. The block's further batches still ran, and their records deleted those timers.

**Fix.** All due timers fire before the next batch, and their outputs wait in the store like those of ordinary timers. Postponing them only if no record follows was rejected:
under load one always does.

**Test.** `LargeWorkTest.firesAllDueEventTimeTimersBeforeLaterRecords`.

**Limit.** After 4 million calls of one stage in one block, about 2 million timers, the rest is still postponed. A periodic timer that starts in 1970 would otherwise prevent the deploy that fixes it.

**Cost.** A large window closes in one block, which its task's checkpoint and migration wait for. Its first results leave only after that block.
