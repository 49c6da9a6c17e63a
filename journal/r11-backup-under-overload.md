# R11: the backup of an overloaded cluster failed

**Found by** an independent test of leads. `ebb backup` started again for two minutes.

**Cause.** A task is captured between two blocks, and the cut ended 500 ms after the suspension. Under overload a block takes seconds, and an ordinary checkpoint holds the task's lock for as long.

**Fix.** Once the capture has begun, a task stays suspended until its block ends, while the command keeps polling. The lock waits for a minute if all tasks are running.

**Test.** `OverloadedBackupTest`.

**Cost.** A task amid a long block admits nothing until it ends. The `topics` protocol has version 5.

## With calls of 40 ms

An independent test of upgrades and restores found that the command still failed. There were four causes.

| Cause | Fix |
|---|---|
| The command's first request was not retried. | It is retried for two minutes, also if the URL is wrong. |
| A stage read the clock every 32 calls, so each turn of the loop took 1.3 s, and the 500 ms of suspension always ended too early. | After a yield, a stage reads the clock after each call, until 32 have passed without one. |
| An ordinary checkpoint held the lock until its block ended. With blocks of minutes, the locks were never all free together. | The cut cancels that capture, and takes the lock. |
| The commits had a timeout of one minute. | It starts again while an awaited task executes. |

**Tests.** `OverloadedBackupTest` and `HttpSourceClusterTest`.

**Cost.** Up to 32 more clock reads for each time slice of 2 ms. Speed was not measured.

## With calls of 900 ms

A review of that fix suspected longer calls. With evenly spread keys, backups succeeded at 500 ms (in 182 s) and at 900 ms.
With one hot key and 900 ms, all nine attempts failed.

**Cause.** The capture starts once every worker has confirmed the suspension. Before the busy worker had, the idle ones had resumed after their 500 ms.

**Fix.** Once these two steps have taken 500 ms, the command's further attempts suspend for up to 5 s. Doing so from the start was rejected, since a worker's failure during any cut would then stop admission for seconds.
The same case then succeeded twice: at the fifth attempt, and at the second.

**Test.** `OverloadedBackupTest.completesWhileCallsExceedTheSuspensionTimeout`, whose case of 900 ms failed before.

**Cost.** In those attempts, the whole cluster admits nothing until its slowest worker has answered.

**Open.** A cut omits a worker that has not answered within 3 s. With calls of 2 s, all seven attempts failed.
The timeouts of relayed requests, of the locks and of the HTTP client would have to rise together, which was not tried.
`completesWhileCallsExceedTheRequestTimeout` is expected to fail.
