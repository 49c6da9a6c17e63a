# The day on time

## Questions for the VMs

One machine has neither the cost per packet, nor remote state of 59 GB, nor machines of different speeds, and the synthetic cluster showed few late windows for a day that had 69.
Each run therefore has the machines of [the earlier days](full-load.md), so that the figures compare.

1. What do the day's moves and events cost with the correctness fixes, thread by thread? One day of `1cfe3dbe`, with samples and profiles, is the start.
2. Which late windows remain after the first changes to moves and the planner? One day, early enough to act on.
3. What does the result gain? Two new seeds run beside a day of the release 0.4.0.
4. How long do the power loss of a worker at the peak, with its return, and that of all nodes now delay alerts? Both need remote state of the full size. One run has 36 fixed workers, like the earlier measurement.
5. Can a lower target load alone bring the late windows down to seven, and at what cost? One further day runs beside those of question 3, with a target of 0.52.
