# Timers bypassed the upload throttle

**Found by** reading [the change](../storage/slow-store-backlog.md) that lets queued outputs leave during a store outage.

**How it showed.** A periodic timer that emitted more than the output queue releases was never throttled, so the queue and the output topic grew without bound.

**Cause.** Each block that released queued outputs advanced the task's time. It therefore fired timers, which kept the queue from emptying.

**Fix.** While a task is throttled, such a block has the time of its predecessor. Block times are logged, so replays are unaffected.

**Test.** `OutputBudgetTest.throttlesTimersThatRefillTheQueueDuringAStoreOutage`: 3,078 of 10,000 timers fire during the outage, and all did before.

**Cost.** Those timers wait for the store, like those of any throttled task.
