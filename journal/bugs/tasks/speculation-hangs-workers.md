# Valid code hung workers in warm-ups and after cold reads

**Found by** an independent test of the core. Its pipeline opens a contract, and loops over its periods for each usage. With no fault, two of three workers hung within 25 s, a new worker never got a task,
and after a drain two tasks stopped and blamed valid records.

**Cause.** The engine ran `usage` without its `open`: when it looked ahead for remote reads and undid each call, and when it repeated a sample on a state of another time. With a period of 0 the loop never ended.
An `Error` or the emit limit in such a call was blamed on the record too.

**Fix.** A speculative call [can be abandoned](../../decisions/abandoning-speculative-calls.md), after which the worker loads the code again. An `Error` only ends the speculation. A record that is really at fault fails in its real call.
While it waits for that, the watchdog keeps the leader from fencing the worker.

**Tests.** `SpeculativeCallsTest`, `LoopChecksTest`, and `WarmUpIT.survivesWarmUpsAndDeploysOfCodeThatNeedsItsOrder`.
