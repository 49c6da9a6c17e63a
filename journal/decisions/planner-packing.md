# Packing by chain, and a learned target load

**Problem.** [The optimizer](planner-optimizer.md) placed single tasks by local search, and repacked only if that paid. On real VMs it
left light chains on several workers: 6.4 cores at 600,000/s, against 5.2 [by hand](ticks.md). It also bought ramps early, made 151 moves
in ten steady minutes, and took three minutes from 13 workers to 5.

**Outcome.** One packing derives every candidate, and the traces set the target load. The same steady run makes 10 moves. In the model,
days cost 7 to 23% less, but have more late windows. On real VMs, the start of a ramp and a large scale-in still make windows late.
[The benchmarks](../../benchmarks/planner.md) have the real runs.

## The packing

It fills workers in order, sinks first, and bisects on one number: below 1 that raises the rate, and above 1 the load limit. A worker keeps
its own tasks up to 0.05 above the limit, so packing a balanced placement moves nothing. Against an exact solver on 200 random cases of
12 tasks, it needs the fewest workers in 118 and one more in 82. Sharing the last worker of a chain, instead of the one with most room, gave
112, 87 and one case with two more.

## The model

It now has traces, a new worker's warm-up, a slow drift of 5%, and a cost per record that falls with the batch size. Recordings showed
that last effect clearly: a position took 3,400 ns at 150,000/s and 2,100 ns at 1,500,000/s. Means of eight seeds from 101, which no tuning used:

| Core-hours, late windows, moves | Local search, with the same flush interval | Packing, `1ec50c76` |
|---|---|---|
| The day | 3.36, 0.1, 378 | 3.11, 2.0, 364 |
| Two peaks | 3.71, 1.4, 707 | 3.28, 5.1, 531 |
| A sawtooth | 4.17, 1.1, 885 | 3.22, 6.1, 378 |
| Ten steady minutes | 1.98, 0.3, 62 | 1.89, 0.0, 9 |
| No chaining | 1.46, 0.1, 29 | 1.25, 0.0, 55 |
| Many producers | 1.12, 0.3, 70 | 1.08, 0.1, 10 |
| A doubling | 0.94, 4.0, 209 | 0.72, 4.4, 132 |

The day's highest count fell from 20.9 to 16.4. The late windows that were examined were on rising loads, where the workers stay just short of a scale-out.

| Each change by itself | Day: core-hours, late windows | Steady: core-hours, moves |
|---|---|---|
| None | 3.11, 2.0 | 1.89, 9 |
| `OUTPUT_HEADROOM` 0 | 2.97, 6.5 | 1.91, 17 |
| `SCALE_IN_MARGIN` 1 | 3.00, 3.3 | 1.63, 22 |
| `RAMP_MARGIN` 1 | 3.07, 5.8 | 1.89, 9 |
| `WAIT_MARGIN` 1 | 3.07, 4.0 | 1.84, 22 |
| `LATE_WINDOW_WEIGHT` 1 | 2.96, 4.9 | 1.80, 18 |
| `LOAD_TOLERANCE` 0.025 | 3.24, 0.4 | 2.01, 11 |
| `TRANSIENT_SECONDS` 6 | 3.10, 1.0 | 1.90, 11 |
| `SURPLUS_HOST_PRICE` 0 | 3.03, 1.6 | 1.83, 8 |
| `SWAP_FACTOR` 9 | 3.09, 2.5 | 1.88, 4 |

Other seeds changed the first row by up to 0.05 core-hours and four steady moves. The last three constants show no gain here. They are meant for a slow machine or a fixed count,
which these scenarios lack. In an earlier version, fixed targets of 0.65, 0.70 and 0.75 gave 3.23, 3.00 and 2.81 core-hours, with 0.8, 2.0 and 12.6 late windows.

## What the recordings showed

| Observation | Consequence |
|---|---|
| The p99 of a record's waits for one CPU was 18, 30, 55, 89 and 201 ms at loads of 0.45 to 0.85. That is 22 to 35 ms times `load / (1 - load)`. | A trace can be extrapolated to another load. |
| At a load of 0.55 most windows extrapolated to 0.85, but at 0.7 many gave 0.4, as slow seconds saturate a worker. | Only workers near the target count. |
| A scale-in without a margin predicted loads near 0.65, and got 0.76. | Only a falling rate reduces the margin. |
| Saturated reports with 20 times the weight fitted a base load of 0.43 during a catch-up. | They weigh twice as much. |
| A packing on cold JVMs gave the rollups 6 of 18 workers, and stayed until the others were overloaded. | No optional moves while the cost of a record changes quickly, and imbalances are judged near the target load. |
| The tail of a bulk load made shards look unequal, and workers got 1 to 10 source tasks. | Shares learn little from low rates and under saturation. |
| After a doubling to 560,000/s, the timestamps showed only 410,000 to 490,000/s. | A backlog counts whenever many workers are saturated. In the replay that gains only 4 s. |
| At equal load, stolen time did not predict a worker's later waits. | It gets no headroom of its own. |

## What failed

- **Ignoring windows that would be late at any target**, as stalls. The target rose to 0.8, and the model's day had 23 late windows.
- **A target that falls with a half-life of 20 s.** It swung between 0.71 and 0.78, and the count with it.
- **Holding the rate while producers wait**, so that its recovery is not taken for a ramp. It stuck at the catch-up rate, 3,300,000/s after a load of 2,000,000/s had ended.
- **A reserve of twice the rate on a young ramp**, instead of 2.5 times: 3.3 late windows instead of 1.0 at half the noise.
- **A further 7% on every ramp.** The other shapes stayed as late, and the day's highest count rose by 1.5.
- **A stronger prior**, with four times the tolerance. The fitted costs then hardly left it.

## Open

- **A large scale-in can go too far.** After a fall to 280,000/s, the planner went from 11 workers to 4, for which it predicted a highest load of 0.60. They
  saturated, with 20% of their time stolen, and p99 was over 3 s for 80 s. It took back one draining worker after 36 s, and the other three after 81 s.
  That run has no recording. Likely causes are that drains continue onto a saturated target, and that the throttled rate hides the overload.
- A ramp's reserve is sized with the night's costs per record. At 400,000/s the real planner had 20 workers for 870,000/s, which then loaded 21 to 0.53.
- A small cluster that has just scaled in cannot hold the first 20 s of a ramp. A saturated source then ends the new workers' warm-up, and p99 is seconds for several windows.
- The day in `ScalingTest` runs at half the VMs' noise, where 6 of 8 other seeds also have no late window. At their full noise, 1 of 8 has none.
- `Tuning` has 28 constants. The fit has eight priors and the flush interval four constants, and several small factors are inline.
