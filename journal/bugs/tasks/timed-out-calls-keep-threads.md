# Timed-out calls of `mapAsync` kept their threads

**Found by** a check of the code's assumptions against the JDK's documentation. With a capacity of 20 and a service that hung, 1,650 calls ran at once.

**Cause.** An interrupt does not end a platform thread's socket read, and the timeout gave the call's capacity to the next record at once.

**Fix.** A call takes capacity until its function has returned. While such calls take all of it, further records time out without a call. A first version let them wait, which stalled the whole input for as long as the service hung.

**Cost.** If that many reads never end, the task's records are dead letters until it moves.

**Tried and removed:** virtual threads, whose interrupt closes the socket. An independent test showed two regressions. A migration's cancellation closed a shared JDBC connection, which made 789 of 1,320 valid records
dead letters. And twelve functions that computed took all carriers, so no other call started.

**Test.** `CallCapacityTest`.
