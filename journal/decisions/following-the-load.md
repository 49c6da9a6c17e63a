# A worker count that follows the load

**Problem.** A full-size day took 6.39 core-hours, with 77 of 144 windows late. Its night kept 9 to 11 workers where three were required. Its ramp took 14 small steps, and ended at 31 workers for 12.5 busy cores.
A stall looked like a fall of the rate, and its catch-up like a rise. [Three](../bugs/planner/one-saturated-worker-undoes-a-scale-in.md) [bugs](../bugs/planner/saturation-removes-a-ramps-margin.md) [explain](../bugs/planner/drifting-task-costs-hide-speeds.md) part of that.

**Outcome.** On the next day, which also had cheaper moves, the ramp took six steps to 25 workers, the night fell to three, and no scale-in was undone in the first 1,000 s.
The leaner cluster was then late without moves, so the target load fell and the night got a reserve. **Those two changes were not measured on real processes when they were made.**

## What the days showed

| Question | Answer |
| --- | --- |
| Is the linear model wrong? | Little. Without moves, the predicted sum of the loads was 0 to 20% above the measured one. A source record took 2.0 µs at 150,000/s and 1.6 µs at 2,000,000/s, and a worker about 0.2 of a core. The error is a margin on a ramp, and stays. |
| From what load is a second late? | Without moves: under 1% of 527 while the busiest worker was under 0.65, 8% up to 0.75, 17% up to 0.8, 27% up to 0.9, and over 60% above. |
| What mean load holds? | At 0.60 to 0.63 about 40% of the windows were late, and at 0.51 to 0.54 the p99 was 220 to 250 ms. The noise rule gave a target of 0.66 there. It now gives about 0.61. |
| When does a worker have its share? | 15 to 35 s after its request on the VMs, and 38 s under `ebb local`. A ramp is now planned 40 s ahead. |
| Does a warm-up show the speed? | Not clearly: 22 warm-ups had 159,000 to 404,000 records, and the two slowest workers later had 177,000 and 334,000. So the speed comes from the first tasks, with full weight once they saturate the worker. |
| Can three workers hold a ramp's start? | No. They had a load of 0.58 at night, and five windows were late. A cluster whose state exceeds its memory now keeps 1.8 cores free, which is five workers there. |

## Each change's gain

The synthetic day, with four seeds, before the lower target and the reserve. It has no stalls of producers and nearly free moves, so it shows the costs and hardly the gains. No change was measured alone on real processes.

| Variant | Core-hours | Late windows in four days |
| --- | --- | --- |
| Before | 3.08 | 5 |
| All changes | 3.28 | 0 |
| Without a step's further 20 s | 3.19 | 0 |
| Without the further lead of 10 s | 3.31 | 1 |
| Without the lower weight of reports during moves | 3.22 | 0 |
| Without the margin for cheap seconds | 3.25 | 0 |

| Other shapes: core-hours; late windows | Before | After |
| --- | --- | --- |
| Two peaks | 3.60; 0 | 3.71; 5 |
| A sawtooth | 3.39; 16 | 3.63; 11 |
| Costly stages, a sawtooth | 1.39; 3 | 1.50; 6 |
| Costly stages, two peaks | 1.24; 1 | 1.33; 0 |

The lower target and the reserve add about 0.2 core-hours to the synthetic day. Replayed on a real day's admitted rates, the estimate stayed within 8% of 2,000,000/s through a stall that the earlier planner saw as 1,151,000 to 3,158,000/s.

## What failed

- **A weight of 0.1 for reports during moves.** A saturated cluster learned the cost of its links too slowly: 27 late windows in four runs, against 15 before and 13 with 0.3.
- **A step that repeats the fourfold margin 20 s later,** and one that doubled it at the top of a repeated ramp. A costly sawtooth took up to 31 workers instead of 19.
- **A stall filter with a fixed threshold** removed noise from the samples, which then showed ramps. One that kept its deficit after a lasting fall hid the next ramp.
- **Holding the rate through a stall** at first stopped the relief of the stalled worker, since the planner took the measured rate for the end of the traffic.
- **Excusing a saturation for 20 s while a backlog shrinks** left a slow new worker with all its tasks.
- **A scale-in without a margin in clusters of any size** ran eleven workers at 0.8, and made a window late.
- **Wrong guess: that a lower floor lowers the target.** The VMs' variation of 0.104 gave 0.66, just above the old floor.

Tests that demand no late window of one seed change their result with almost any constant. `SETTLING_SECONDS` and `MAX_QUIET_VARIATION` were chosen among neighboring values that pass them.

## What stands in the way

- **3.3 core-hours.** With a fixed load of 0.2 to 0.3 and a mean load of 0.55, about half of a worker's work is fixed. Only cheaper workers and events, or quieter machines, change that.
- **At most 15% above the search** holds in the synthetic cluster at half the noise, after 142 s for five workers. On noisy machines the target follows the worst seconds, and a search of 60 s does not.
- **The latency rule reacts weakly.** In a local run with a p99 of 250 to 390 ms it stayed at 0.66 to 0.75. A direct feedback from late windows is not tried.
- A bulk load that saturates the workers still gets more of them, up to the maximum, as a backlog.
- A stall of a producer that lasts over 3 s, and saturates no worker, still passes for a fall and then a rise.
