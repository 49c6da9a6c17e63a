# A forward clock jump deleted unread outputs

**Found by** reading the retention code. In the simulation, a jump of 30 days deleted all 499 records, which had a retention of a minute, before that minute had passed.

**Cause.** The age of a record and the inactivity of a group were measured by the worker's wall clock alone.

**Fix.** `RetentionClock` adds to the monotonic clock the smallest offset that the wall clock has had within the retention. A jump thus counts only once everything from before it has expired anyway. Limiting the clock's rate instead would keep records for years after a large, correct step.

At first each worker had its own such clock, so one that started with a wrong time still deleted everything. The clock is now part of the coordinators' state
(snapshot format 9). Its monotonic part is the time for which the cluster has had a leader, and its offset is the smallest that any worker has reported.
A start with a wrong clock cannot be told from downtime, so both count as a jump. A task's last block time is no substitute: the wrong clock advances it too.

**Remaining.** A new or restored cluster trusts its first clocks. Processing-time timers and TTLs follow the wall clock, so a jump fires them.

**Test.** `RetentionTest.forwardClockJumpDeletesNoRecordEarly` and `restartWithAClockThatIsAheadDeletesNoRecordEarly`.

**Cost.** After a correct forward step, as from a suspended machine, or after downtime, deletion is late by up to one retention. A worker whose clock is behind delays all deletions. Each worker sends one more request every 2 s, and the leader commits up to one more command a second.
