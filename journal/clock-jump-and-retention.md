# A forward clock jump deleted unread outputs

**Found by** reading the retention code. In the simulation, a jump of 30 days deleted all 499 records, which had a retention of a minute, before that minute had passed.

**Cause.** The age of a record and the inactivity of a group were measured by the worker's wall clock alone.

**Fix.** `RetentionClock` adds to the monotonic clock the smallest offset that the wall clock has had within the retention. A jump thus counts only once everything from before it has expired anyway. Limiting the clock's rate instead would keep records for years after a large, correct step.

**Remaining.** A process that starts with a wrong clock cannot tell that from downtime. Processing-time timers and TTLs follow the wall clock, so a jump fires them.

**Test.** `RetentionTest.forwardClockJumpDeletesNoRecordEarly`.

**Cost.** After a correct forward step, as from a suspended machine, deletion is late by up to one retention.
