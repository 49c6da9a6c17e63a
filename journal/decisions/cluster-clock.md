# One cluster clock

**Problem.** A task followed its worker's system clock. With one worker 2 hours ahead for 2 s, all 40 entries with a TTL of an hour were deleted, and
the tasks stayed 120 minutes ahead. Producer ids, group activity and the timestamps of HTTP records read the same clock.

| Option | Verdict |
| --- | --- |
| The leader's clock | Moves the fault to one node. |
| The coordinators' median, the first proposal | Does nothing for a cluster with one coordinator. Every cluster has two nodes, since a log needs them. |
| The median of all nodes, as one value | With two live nodes, one jump in either direction is the median. |
| **The two middle values of all nodes, as bounds on a monotonic clock** | Chosen. The time moves only if a majority does, and a new leader inherits nothing. |
| A cluster time for `TaskClock` alone | Leaves about 30 other reads of the date. So `EventLoop.getWallTimeMs` itself returns the cluster's time. |

**Delays.** A delayed message can only make the bounds too early. So a forward step applies at once, and a backward one after 5 s. I first meant to
correct delays with the tick schedule's `ClockOffset`. That filter rises by 0.05 ms per message, so a leader whose VM was suspended for an hour would
have put every node an hour ahead. Keeping each node's latest sample only, and not a maximum, keeps two jumps in turn from forming a majority.

**A shared clock**, as in `ebb local`, is followed. Its jump looks exactly like a sleep of the machine. Following it only after a delay was rejected:
state written during the delay would expire at its end, and current event times would count as wrong. Retention keeps [its own rule](../bugs/storage/clock-jump-and-retention.md).

**Result.** The reproduction detects 40 of 40 duplicates, with the task time 0 minutes ahead. `ClockJumpTest` shifts each node in turn by a year.
