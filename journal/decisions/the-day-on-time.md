# The day on time

## Questions for the VMs

One machine has neither the cost per packet, nor remote state of 59 GB, nor machines of different speeds, and the synthetic cluster showed few late windows for a day that had 69.
Each run therefore has the machines of [the earlier days](full-load.md), so that the figures compare.

1. What do the day's moves and events cost with the correctness fixes, thread by thread? One day of `1cfe3dbe`, with samples and profiles, is the start.
2. Which late windows remain after the first changes to moves and the planner? One day, early enough to act on.
3. What does the result gain? Two new seeds run beside a day of the release 0.4.0.
4. How long do the power loss of a worker at the peak, with its return, and that of all nodes now delay alerts? Both need remote state of the full size. One run has 36 fixed workers, like the earlier measurement.
5. Can a lower target load alone bring the late windows down to seven, and at what cost? One further day runs beside those of question 3, with a target of 0.52.

## Tests that became less strict

An independent review compared every changed test. It accepted the lasting producer in `WatermarkStallTest`, and one more second in `deletesSupersededCheckpoints`. It found the reasons for these insufficient, so they are to be restored:

| Test | Before | Now |
| --- | --- | --- |
| The synthetic day on shared VMs: late windows | 0 | 1 |
| Recovery from a doubled rate, after the provisioning delay | 25 s | 35 s, and 25 s in the mean of four seeds |
| Recovery from a tripled cost | 35 s | 40 s, after 60 s more of settling |
| A small cluster's best count; a placement for costly links | 120 s | 300 s, and the latter lost its negative control |
| The count between two peaks of a pattern | 3 | At most 4 |
| Moves at a steady load | All count | Only optional ones |
| Concurrent moves from one worker, in the coordinator's test | 6 | 2 to 16 |

The rates of three more tests were changed until they passed: those of wrong timestamps, of an undone scale-in's expiry, and one of `MoveCountTest`. The synthetic day's budget rose from 3.4 to 3.7 core-hours,
and its final count from 3 to 4, since the night now keeps a reserve.
