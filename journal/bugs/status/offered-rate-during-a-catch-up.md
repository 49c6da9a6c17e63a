# The offered rate followed the catch-up after a backlog

**Found by** a test of the dashboard in a browser: at a constant 1,000 records/s, it showed 3,050 offered, and a delay of 107 s for 141 s. A run on 133 VMs showed 1,380,505 for 1,000,000, with no backlog left.

**Cause.** The leader follows each task's backlog by its records' timestamps. It dropped the backlog after 1.5 s without a throttling flag, after 45 s without a record, or at one older timestamp.
The later timestamps then looked like old event times, so it never found the backlog again, and showed the admitted rate. Its exponential mean also remembered a burst for longer than the admitted rate's 5 s.

**Fix.** `InputProgress` ends a backlog only after ten reports whose records contradict it, and undoes a silence if the next records continue the earlier timestamps.
`OfferedRate` is a mean of 5 s of the producers' time. It moves the burst of a producer whose `send` has blocked back into the gap before it.

| The same reports, of a slow stage and its catch-up at 1,000/s | Before | After |
|---|---|---|
| One worker | 751 to 2,093 | 751 to 1,030 |
| Two workers, until the last 10 s | 860 to 1,194 | 962 to 1,066 |
| One to three workers | 936 to 1,052 | 959 to 1,050 |

**The plan** said "5,346,567 records/s need about 114 workers" for 25 s. A new leader's first samples were a burst, and `StallFilter` took the true rate after it for a stall.
A dip now counts as a stall for no longer than the samples before it have lasted. After a backlog of over 20 s, the planner still plans for the admitted rate, which clears it sooner. The status now says so, with the offered rate.

**Wrong guess.** That the producer's buffer was full. It never was, and two of three runs did not show the bug, since their tasks were nearly always throttling.

**Left.** A leader that is elected during a backlog cannot tell it from a replay of old records. The time for which `send` blocks is in no timestamp, so the delay omits it.

**Tests.** `DiagnosticianTest`, with one expected failure, and `ForecasterTest`.
