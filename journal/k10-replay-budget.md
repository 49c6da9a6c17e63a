# K10: a replay decoded a large batch in every task at once

**Found by** reading, during the work on [resource limits](resource-limits.md). In a simulation, all eight tasks of a recovering worker held a batch of 140,000 records together.

**Cause.** The gateway admits large batches within a budget, but a replay reads them from the log, and its tasks take turns in mid-block.

**Fix.** Replaying tasks share 32 MiB for decoded batches of over 1 MiB (`ReplayBudget`). While that is used up, only the tasks that hold such a batch decode another. A block's outputs are
bounded as in [C5](c5-bounded-blocks.md).

**Test.** `ReplayBudgetTest`. It was not reproduced on real processes.

**Limit.** Each core may exceed the budget by one batch, whose size is known only once it is decoded. The outputs are bounded for each task, and not for the worker.

**Cost.** A recovery replays large batches a few at a time, and a waiting task continues at its next tick. Not measured.
