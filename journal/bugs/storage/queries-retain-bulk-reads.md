# State queries filled the heap of an idle task's worker

**Found by** an independent test of limits. After a move, 223 queries of lists of 5 MB ended the worker.

**Cause.** Only a commit released the values of a bulk read, and a query never commits. Nothing bounded them, or the fetched blocks, over all stores either.

**Fix.** `ReadBudget` counts both, and the fetches in progress. See [the decision](../../decisions/memory-per-worker.md).

The first version released a query's bytes at the first miss of an idle store. Its test showed that a store with consecutive queries is never idle, since a query can succeed before its bulk read has ended.
It also passed the exemption on as soon as a query's loads had ended, so each poll admitted another task, and the total reached three times the budget.

**Test.** `ReadBudgetTest`.
