# Timed-out calls of `mapAsync` kept their threads

**Found by** a check of the code's assumptions against the JDK's documentation. With a capacity of 20 and a service that hung, 1,650 calls ran at once.

**Cause.** An interrupt does not end a platform thread's socket read, and the timeout gave the call's capacity to the next record at once.

**Fix.** A call takes capacity until its function has returned. While such calls take all of it, further records time out without a call. A first version let them wait, which stalled the whole input for as long as the service hung.

**Cost.** If that many reads never end, the task's records are dead letters until the workers with those calls restart.

**Tried and removed:** virtual threads, whose interrupt closes the socket. An independent test showed two regressions. A migration's cancellation closed a shared JDBC connection, which made 789 of 1,320 valid records
dead letters. And twelve functions that computed took all carriers, so no other call started.

**Test.** `CallCapacityTest`.

## Moves and deploys

That check still counted 50 and 120 calls. The count belonged to one owner and one version, and the planner moved the two tasks ten times within 6 s, on saturated CPUs.

**Fix.** A worker keeps a task's unreturned calls when it loses the task. From feature level 5 on, a new owner asks its predecessor before its first call, learns the earlier owners from it, and polls those that still have calls.
A call counts only from its timeout on, since a move must not delay the repeats of healthy calls. So a move within that time still adds its calls.

| Rejected | Reason |
| --- | --- |
| Keep such a task from moving | One hung call would pin a hot task for good, and a drain must move it anyway. |
| Hand the count over with the task | The new owner would never learn that the calls have returned. |
| Let the old owner report it | The report races with the new owner's first calls. |

**Cost.** After a move, the first call waits for one connection and round trip, or 0.5 s if the predecessor is silent.

**Test.** `OverdueCallRegistryTest`.
