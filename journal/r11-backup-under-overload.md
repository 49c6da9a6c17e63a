# R11: the backup of an overloaded cluster failed

**Found by** an independent test of leads. `ebb backup` started again for two minutes.

**Cause.** A task is captured between two blocks, and the cut ended 500 ms after the suspension. Under overload a block takes seconds, and an ordinary checkpoint holds the task's lock for as long.

**Fix.** Once the capture has begun, a task stays suspended until its block ends, while the command keeps polling. The lock waits for a minute if all tasks are running.

**Test.** `OverloadedBackupTest`.

**Cost.** A task amid a long block admits nothing until it ends. The `topics` protocol has version 5.
