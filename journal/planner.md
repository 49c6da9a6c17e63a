# The planner's estimators and controllers

**Problem.** Follow a load that changes 13-fold in a day, on workers whose costs are unknown, partly
invisible to the process, and 3 to 10 times too high for their first seconds. This half describes
the first version. [The second half](#the-redesign-after-real-runs) describes the present one.

Every number in this half comes from the synthetic cluster in `ebb-planner`'s tests: a fluid model with instant
migrations, written by the same author as the planner. It shows that the control loop is stable. It says
nothing about real costs, and the constants have not been tuned on a real cluster.

## Choices made by reasoning, without a comparison

- **Measured execution time is one feature, not one per chain.** A bulk load and the traffic after it have
  very different costs per record. With a coefficient per chain, the fit would have to forget its
  communication costs in order to follow. Now the fit has six coefficients for any pipeline, so trying all
  63 active sets with Hipparchus's solver gives the exact non-negative optimum.
- **Regularization is relative to the mean error, not the sum.** Balanced workers give nearly identical
  equations. A prior that fades as samples arrive would leave the split between the terms to noise.
- **Speed comes from execution times, not from the fit's residual,** which would be circular. The same
  measurement then paces the load of a new worker.
- **Two placement algorithms.** Mapping a fresh packing every second would move tasks on noise. Local search
  from the present placement is stable, but cannot leave an all-to-all spread. So local search runs always, and
  a packing is adopted only when it is clearly better.
- **Two packing orders.** With 8 shards, sinks first uses whole workers for small tasks that would fit in
  the gaps between the large ones. Largest first is tried as well.

## What failed

| First version | What happened | Now |
|---|---|---|
| Trend from 8 samples, projected over the delay plus 10 s | With 2% noise, a ramp of 1% a second went unnoticed for long stretches: 21 s over the latency limit in the light day | A second, 20-sample window, a noise threshold and a 20 s horizon: 7 s (changed together with the next row, not measured apart) |
| Trend measured during throttling | A warming worker admits more each second, which looked like a ramp: 3 workers for a load that needs 1 | The trend is frozen under overload: 1 worker. A cold start far below the need became slower, 86 s against 67 s |
| If no count meets the target, raise the load limit | At an impossible rate it grew to 126 workers, all-to-all, and throughput fell from over 4 million to under 0.3 million a second | It lowers the rate until a packing exists |
| That fix alone | Still 116 workers and a collapse, since each move ignores the peers that it adds for third workers | The whole result of local search is checked, links count however sparse, and peers may take at most 70% of a worker's room: 55 workers, about 8 million a second |
| A worker without tasks counts as half speed | No repacking ever looked better, so 45 of 74 workers stayed empty | The assumed speed reaches 1 after 20 s |
| Caches overcommitted at most twice | With full caches, memory set the count even at high load: a mean of 19.0 to 20.1 workers in the heavy day | Three times: 17.0 to 18.0 (changed together with a lower minimum gain per move) |

## Results on the synthetic cluster

The 24-minute day with 10 s of provisioning delay, five seeds each:

| Workload | Peak rate | Workers, mean | Workers, peak | Seconds over 300 ms | Moves |
|---|---|---|---|---|---|
| Light, 64 shards a chain | 2,000,000 | 5.6 | 12 | 0 to 5 | 520 to 611 |
| Heavy, 128 shards a chain | 400,000 | 17.0 to 18.0 | 37 to 41 | 23 to 37 | 1,393 to 1,962 |

In the runs that were traced, the misses follow hour 5, where the slope rises fourfold. A trend cannot
foresee that; the daily pattern could.

With 1,000 workers and 20,000 tasks, 90 plans that included a repacking and a large scale-in took 99 to
818 ms, median 191 ms (one run, on a busy 32-core AMD EPYC machine).

# The redesign after real runs

A `PlannerFactory` that logged every report and plan recorded the runs. Each figure is one run, on
one-core AMD EPYC VMs behind a user-space tunnel unless it says otherwise, and the engine changed between runs, so
the gains are not separated from each other.

## What the recordings showed

| Observation | Consequence |
|---|---|
| The input rate varies by 1% a second, but a worker's load by about 8% | The trend needs little smoothing, and loads need 8 s |
| "Throttled" means a late acknowledgement. It appeared at 430 ms of latency, whereas the admitted rate followed the offered one up to 4 s | Throttling alone hides nothing. An episode needs a saturated worker with a backlog. |
| Wall-clock execution of one chain ranged from 51 to 110 µs a record across workers, as other threads shared the core | Execution is scaled to the loop's CPU time |
| Ten workers of the heavy profile missed 300 ms at 70 to 75% load, with flush intervals of 32 and of 55 ms | The latency of outputs steers the target, and no constant does |
| A new worker compiles for 40 to 50% of its core for about 8 s, while its code is only about 1.2 times slower | The eightfold assumed slowdown became a reserve for the compiler |
| The fit puts a message at 380 to 530 µs, and a task at 0.2 to 0.4% of a core | Links and the number of shards decide the count on VMs |

## Choices

- **The count comes from rehearsing moves**, not from an ideal packing, which single moves often cannot reach.
  The packing still caps the growth, and answers `ebb plan --rate`.
- **The compiler runs at nice 5.** With 3 to 7 pinned workers on one machine, the worst window of the morning ramp
  was 880 ms by the workers' own measure at normal priority, and 180 ms in the first run after this and the trend's
  repair. The default benchmark, run side by side: 145,567 events per CPU-second and p99 152 ms at normal priority,
  141,735 and 144 ms niced.
- **The pattern is the lag at which the history repeats**, so no period is assumed. The history halves its resolution
  when it is full, which bounds it to 2,048 values in Raft.

## What failed

| Version | What happened | Now |
|---|---|---|
| A pattern from any similar lag | A preload followed by a flat night predicted a second preload, again and again | The repeated part must itself vary |
| A cold worker's slowdown applied to its fixed load too | The fit had put the first three nodes' overhead into the base load (0.33), so new workers looked 68% busy and stayed empty: 5 of 14, with p99 at 44 s | A cost per task, equations from idle workers, and an empty worker always takes a first task |
| Any saturated second suspended the trend | On VMs that is most seconds of a ramp, so workers came late: p99 7 s | A stricter episode, medians of blocks, and a slope that outlasts a stall |
| Loads predicted from arrival rates alone | Backpressure hid a worker's true rate: predicted 62 to 75%, saturated for 30 s | A saturated worker's load grows by 0.05 a report |
| Repacking for a predicted gain of 0.05 | About 55 moves, windows of 0.5 and 1.5 s, and no visible gain | 0.09, and not while the rate rises |
| Short flush intervals during every migration | In the synthetic cluster with over 100 workers, links then saturated everything: 0.1 million records/s instead of 11 million | The interval stays long where links take 40% of a worker |
| Scale-in judged at the long flush interval of a calm cluster | 8 to 6 workers put two at 86 to 90%, and p99 at 1.8 s | A margin for the shorter interval, and for removing several. Not measured on a real cluster. |

Not tried: the producers' timestamps, which would show the offered rate and the backlog during throttling.

## What each cost term gains

No term has shown a gain beyond noise. On the fan-out pipeline at 54,000 records/s, the planner without messages and
the one without the cost per task each missed the limit once and held it once, on 7 workers: see
[the offline search](offline-search.md). The residual absorbs whatever an omitted term leaves, and the handoff terms
were under 1% of a worker in the heavy profile.
