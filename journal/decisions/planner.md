# The planner's estimators and controllers

This is the planner of release 0.1.0. [One optimizer](planner-optimizer.md) has replaced it.

**Problem.** Follow a load that changes 13-fold in a day, on workers whose costs are unknown, partly
invisible to the process, and 3 to 10 times too high for their first seconds. This part describes
the first version, and the later parts what real runs changed.

Every number in this part comes from the synthetic cluster in `ebb-planner`'s tests: a fluid model with instant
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

## What each cost term gains

On real machines, no term has shown a gain beyond noise. On the fan-out pipeline at 54,000 records/s, the planner without messages and
the one without the cost per task each missed the limit once and held it once, on 7 workers: see
[the offline search](offline-search.md). The residual absorbs whatever an omitted term leaves, and the handoff terms
were under 1% of a worker in the heavy profile.

In the synthetic cluster, only the messages matter, and only where they are costly. The terms that grow with the rate
are collinear, so the fit gives an omitted one's cost to the others. These are means of three seeds for the light day, with
relays and 3 to 36 workers.

| Omitted term | 40 µs a message: worker-seconds, late seconds | 250 µs a message |
|---|---|---|
| None | 8,741, 0 | 10,001, 2 |
| Execution | 8,669, 0 | 10,001, 0 |
| Local handoffs | 8,700, 0 | 10,054, 1 |
| Remote handoffs | 8,709, 0 | 9,978, 4 |
| Bytes | 8,542, 0 | 9,741, 0 |
| Messages | 8,774, 0 | **12,371, 81** |
| Tasks | 8,716, 0 | 10,075, 0 |
| Base | 8,740, 0 | 9,972, 2 |

# Feedback loops that made things worse

The next recordings came from pools of 15 one-core VMs, on the day's morning ramp at its true slope. The engine changed
between runs, and several changes were made together, so only the first row's gain is separate, by its byte counts.

| What the recording showed | Change | Afterwards |
|---|---|---|
| After a refusal, a channel doubled its burst per flush. An overloaded target answers late, so it got each outbox again and again: 114 MB/s of frames at 1 million positions/s, and 78 MB/s on a worker with three tasks. | Credit per acknowledgement, and a backoff | 28 MB/s of frames at 1.2 million/s |
| Under throttling, the estimate of the rate stayed at 523,000/s while 752,000/s were admitted | The rate comes from the producers' timestamps | It follows the ramp throughout |
| The flush interval fell from 55 to 32 ms before every migration. That gained 30 ms of latency, and added up to a fifth of a core. | No such drop | |
| Most saturation came from the hypervisor, and ended within seconds. Each case caused moves, which saturated their targets: 80 moves in 50 s at a constant rate. | A worker sheds tasks from its fourth saturated report on, and a busy one takes none | |
| The four together | | Light profile to 1.2 million/s: the workers' p99 was 0.4 to 21 s in every window of the ramp and the peak, and then 0.2 to 1.9 s, under 300 ms in 11 of 25 |
| A worker whose clock was about 75 ms ahead got all sinks. The measured median doubled, and the flush interval and the target load fell. | A receiver converts times to its own clock | The median stays near 100 ms wherever the sinks are |
| The target load rose as fast as it fell, so it settled where half of the windows were late | It holds for two minutes after a miss | |
| Misses counted only without migrations, but most misses cause one | They count unless the worker count has just changed | The target then sank to 0.6, below which every worker looked overloaded, and tasks moved all the time. It now ends at 0.66, and moves start at 0.76. |
| The flush interval was frozen while a worker was busy, also at 36 ms, where a longer one was the cure | It may always grow | |
| With 128 shards, the cluster stayed at 14 workers both at 150,000/s and, saturated, at 1.6 million/s | It also rehearses half the count. The messaging limit refers to a whole core, not to the target load. | A synthetic test has both cases |

Wrong guesses and failures:

- **That moves cause the late windows.** They mostly followed them, and then prolonged them.
- **Sizing a ramp for a load of 0.68** took the synthetic day to 19 workers, where its test allows 16. One spare worker and a longer
  horizon do the same for a small cluster, which is where the ramp outruns it.
- **A known rate lets the planner ask for everything at once**, before it has measured messages at that size: 232
  synthetic workers, with a third of the throughput of 124. Growth is now at most threefold a round.
- **A slow start without an exception for saturated sources** is the likely reason why a doubling went from about 30 s to 50 s.
- **A bulk load fills the producer's buffer in a second**, which looks like ten times the rate. The cluster grows for a
  load that ends before the workers arrive. This remains.

- **Charging bytes at their compressed size, and leveling all workers at a scale-in.** A half-size day of 900 s had 30 of 90 windows
  late before, the worst at 1.4 s, and 38 afterwards, the worst at 10.9 s, although on noisier machines. The workers with the least state
  were released first, and those were the busiest: they ran the downstream chains, whose cost the smaller byte term now under-predicted.
  Leveling then scattered tasks. Both changes were reverted, and the least loaded worker now goes first.

Eight synthetic tests had been loosened to fit the previous version. Seven have their first limits again. The eighth,
for a tripled cost, demands a quicker recovery and fewer workers than it first did, and stays so.

# The flush interval of short pipelines

The interval's share of the latency limit was tuned on the fleet's four chains. Divided among one or two, it allowed 110 to
200 ms, and all four Nexmark queries missed 300 ms. Clients saw more latency than the controller aims for. The likely cause, which was
not traced, is that a producer's few requests in flight make records queue in the client. Each cell is one run at 300,000 events/s:
p99, and events per CPU-second.

| Longest interval | q1 | q3 | q5 | q8 |
|---|---|---|---|---|
| 200 ms | 310 ms, 314,136 | 339 ms, 396,127 | 565 ms, 208,526 | 339 ms, 428,571 |
| 80 ms | 136 ms, 280,374 | 292 ms, 382,490 | 483 ms, 204,778 | 279 ms, 430,622 |
| 60 ms, a fifth of the limit (chosen) | 90 ms, 284,991 | 202 ms, 387,764 | 341 ms, 205,479 | 202 ms, 360,000 |

The fleet's interval of at most 55 ms is unaffected.
