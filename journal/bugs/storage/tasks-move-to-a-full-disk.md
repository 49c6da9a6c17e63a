# Tasks moved onto a worker with a full disk, and could not leave it

**Found by** an independent test of the migrations. Other files filled the disk of one of five workers. The drain of a healthy worker moved tasks there, and never ended, since they could not checkpoint.
They then refused records, and the status did not say why. The drain of the full worker hung too. Nothing was lost.

**Cause.** The planner knew only the space that a node had at its start. A move needs a seed, which needs a flush on the source's disk.

**Fix.** A worker reports that its flushes lack space. The planner then treats it like a draining worker, but its status stays active, so it gets tasks again once it has space, also under another leader.
If a seed is needed, or a move has failed, the source closes the task's log range, and the target recovers it from its checkpoint.

**Cost.** Such a move pauses the task like a failover without a standby. The full worker still counts as a worker, so a fixed count gets no replacement for it.
The report needs feature level 5. Below that, only `ebb drain` empties the worker.

**Not built.** Fencing the worker would reuse the failover, but it would rejoin and get tasks again. A smaller disk size in the plan would leave it one task, and would not stop moves to an empty worker.

**Test.** `FullWorkerTest`.
