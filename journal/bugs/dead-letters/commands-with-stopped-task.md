# `ebb dead-letters` hung while a task was stopped

**Found by** an independent test of the operator's tools. The command waited two minutes, and failed after 7 or 12 of 20 dead letters.

**Cause.** A read of the dead letters' states waited until the task had processed its logged blocks, which a halted task never does. `replay` and `discard` also retried its refusals without limit.

**Fix.** A replay or a discard is acknowledged only once it is processed, so the read awaits no backlog. After 3 s of refusals while the status has a stopped task, both commands skip that partition, do the others, and exit with 1.

**Test.** `StoppedTaskTest` and `DeadLetterClientTest`.

**Cost.** While any task is stopped, the commands also skip a partition that is merely overloaded.
