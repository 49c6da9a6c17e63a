# Two budgets deadlocked a replay

**Found by** an independent test of [the budgets for large records](large-records-on-many-tasks.md), whose regression it was. After a kill, four tasks with batches of 12 MB stayed `recovering`, also after a further restart.

**Cause.** At twice its limit, `BlockBudget` let only its oldest holder continue. That one waited for the `ReplayBudget`, which the others held. [An excessive estimate](block-budget-stalls-other-chains.md) made the limit easy to reach.

**Fix.** Only a wait for the state store, which ends by itself, holds later blocks back.

**Test.** `BlockBudgetTest.continuesTheBlockForWhichTheOldestMayWaitAtAnySize`.
