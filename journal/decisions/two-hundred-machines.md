# Three runs on 200 machines

## Problem

The goal was to move 59 GB between 200 one-core workers under load, beside a stop-the-world move, and to rehearse the
faults of a run on 1,000. **The first two runs did not end with a correct verdict, so their numbers are only diagnostics.**

Both used the heavy profile with 400,000 trucks of 72 legs, at 600,000 positions/s. A position takes about 80 µs on these
VMs, so the full 2 million would need some 430 workers. There were three 2-core coordinators, and a store of 2-core
machines from `start-store-shard`. Two worker VMs were lost in each run, for reasons unknown.

## The first run: the store lost objects

The workers took the preload in 77 s. Eight store machines needed five more minutes for it, and uploads timed out.
rclone writes in place, so a dead attempt deleted the object that its retry had stored. Its log names the same
files that later gave 404. When their owner was lost, two tasks could not be recovered, two generators gave up
after 300 s, and the checker missed their records. The store now buffers each request.

| Phase, after the store had caught up | Alert p99 per 5 s |
| --- | --- |
| `balanced`, 30 ms | 204 to 499 ms, with the slowest machines saturated |
| The planner's placement and interval | 239 to 269 ms, at 53 to 56% CPU |
| 603 tasks of half the workers swapped, nearly all within 10 s | 637 and 733 ms, then 230. The longest pause was 374 ms. |
| Ten workers lose power | Up to 8 s, and under 300 ms again after 50 s |

The leader's machine used 0.7 cores, of which the JVM took 0.2.

## The second run: uploads livelocked

With buffering, the proxy took each body at once, and the saturated store answered after more than 30 s. That was Ebb's read
timeout, whatever the size. So the workers sent their large runs again and again: 721 uploads had failed three times
each after four minutes, and 11 of 16 store machines stayed at 96% CPU. Tasks whose checkpoints were stuck could not migrate,
so slow workers stayed saturated, and p99 was 1.5 to 13 s. Recoveries replayed the preload, in up to 88 s.

A restart of all workers without their state files stopped all alerts for about 20 s, and a sixth of the tasks were
still recovering after a minute, when the budget for machines ended.

The read timeout now grows with the upload. Against a mock that answers after 34 s, a 16 MiB upload is sent once, and was
sent again before. That is its only test. Eight uploads on each of 200 workers would still get only about 300 kB/s
each from that store, near the 256 kB/s at which an attempt is abandoned.

## What else the runs found

| Finding | Change | Gain by itself |
| --- | --- | --- |
| The leader had 3,700 packets/s. | A node's periodic timers are aligned, and one answer waits for the next heartbeat. | 2,800 packets/s, but with fewer checkpoints too |
| Each gateway scanned all partitions every 50 ms, in 2.6% of its JVM's time. | It reads a counter. | Not measured |
| Every released worker probed all others before it joined again. I found this by reading. | It probes 16, and those that it was cut off from. | Not measured |
| The repairer's scan took 14% of the leader's JVM while logs piled up. | Intact segments take a set lookup, and concurrent repairs grow with the cluster. | Not measured |
| At 78 workers, the planner moved 400 tasks at a time, and then none for 40 s while nine workers were saturated. Workers had 300 to 500 messages/s whatever their tasks, but the model booked them by links. | Relayed links cost nothing. | Not measured, and the cause is inferred: the only later run was the second one here. |

## Wrong guesses

- I doubled the store for the second run, and took its timeouts for a lack of capacity. The first run's logs already had
  the failed uploads.
- I put latency, the move and all faults into one run with the full state. A run with 8 legs first would have separated
  the store's problem from the rest.
- The offline search lowers the count by one, and ignores its timeout meanwhile. From 80 to 62 took nine minutes.

## The third run

With 16 legs the store kept up, and every answer was correct. The last section has the figures.

| Finding | Change |
| --- | --- |
| In the first two runs, a bulk load outran the store without bound, so logs grew and recoveries replayed all of it. | Upload backpressure. Its first version stopped a task, so a light load after a bulk load waited for the whole backlog. It now throttles. |
| Restarted workers took 18 s to join, and the first 158 got all tasks, up to 29 each. | The coordinator waits while workers keep joining. Tested only in the simulation. |
| During the exchanges, C2 rose from 1% to 10% of a core, as migrations deoptimized the hot path. | See [moving tasks to a new JVM](moving-tasks-to-a-new-jvm.md). |
| At the ramp's end, the planner sized for 980,000 positions/s on a plateau of 600,000. | Only a young ramp gets a margin. |

A run on 1,000 machines would have cost about 430 core-hours, which the two failed runs had used up.

## All figures of release 0.1.0

Each worker has one core and 4 GiB on shared AMD EPYC hosts, whose speeds differ by 2x or more, and a user-space
tunnel between machines. Coordinators, MinIO and the generator have further machines. Each size ran once, and every
output was verified. CPU is the mean busy time of the whole machine. p99 is that of alerts, in the median 10 s window.

### Latency against the number of peers

The pipeline is `fleet` with the heavy profile, and with 3,000 positions/s and 2,000 trucks of 2 legs per worker.

With the `balanced` placement, every worker sends to every other. The flush interval is 30 ms, and a patched build
switched relays on and off within each run, for three to eight windows each. At 40 workers the direct period came first,
soon after a rebalancing.

| Workers | Direct: p99 | Direct: CPU | Relayed: p99 | Relayed: CPU |
| --- | --- | --- | --- | --- |
| 5 | 106 ms | 50% | 115 ms | 48% |
| 10 | 111 ms | 52% | 120 ms | 49% |
| 20 | 136 ms | 60% | 134 ms | 52% |
| 40 | 426 ms | 74% | 151 ms | 59% |

So from 10 to 40 workers, p99 grows 3.9 times without relays. With them it is 1.36 times that of 10 direct workers,
against a goal of 1.25.

With the planner's placement, that ratio is 1.17. These runs are of commit `ee8b14c`, whose planner still charged
for relayed links, and so gave a worker of the 40 only 11 peers on average.

| Workers | Flush every 30 ms: p99, CPU | The planner's interval: p99, CPU | The planner's count: workers, p99, CPU |
| --- | --- | --- | --- |
| 5 | 121 ms, 52% | 115 ms, 52% | 4, 153 ms, 65% |
| 10 | 152 ms, 63% | 173 ms, 56% | 6, 178 ms, 63% |
| 20 | 210 ms, 62% | 217 ms, 56% | 15, 246 ms, 65% |
| 30 | 179 ms, 60% | 196 ms, 52% | 19, 235 ms, 64% |
| 40 | 160 ms, 57% | 202 ms, 51% | 26, 239 ms, 60% |

The plot has these runs, in blue, orange, green, pink and red. The interval is the planner's from about minute 3, and
the count from 3.7. Windows exceed 300 ms while JVMs compile and while the planner repacks.

![The load, the workers and the p99 latency of five clusters](scaling.svg)

### Planners at about 80 workers

[`ebb bench search`](../../benchmarks/planner.md) ran 200,000 positions/s with twice the heavy profile's `work`, on a pool of
100 machines. p99 is over the last minute.

| Planner | Workers | p99 | What it saw |
| --- | --- | --- | --- |
| `ds2`, which counts execution time | 80, falling to 58 | 23 s | 68% execution, on machines that were 86% busy |
| `cpu-threshold` | 80 | 15 s | A mean of 73%, with the busiest at 98%. Some backlog may have been left from `ds2`. |
| Ebb at commit `660aa5a`, on another pool, from 88 and from 68 workers | 88 and 81 | 240 and 250 ms | A mean load of 0.60, with the busiest above 0.8. It was still releasing a worker every 10 to 15 s. |
| Offline search, `balanced` or `staged` | 62 or fewer | 228 ms over 6 s | Every count from 80 to 62 passed 6 s. The search was stopped before any trial of a minute. |

### Moving all state on 200 machines

One run of the heavy profile, with `--trucks 400000 --legs 16` (13.7 GB) at 600,000 positions/s. At 2,000,000 these
machines would need about 430 workers. Half of the workers exchanged all their tasks, and 45 s later the other half.
Then all workers were restarted without their state files, which is a stop-the-world move.

| Phase | Pause of a moved key | Alert p99 per 10 s |
| --- | --- | --- |
| The ramp and the next two minutes | | 289 to 522 ms |
| Steady, with a flush interval of 55 ms and 61% CPU | | 273 to 285 ms |
| The two exchanges, of 1,320 tasks in all | p50 74 ms, at most 437 ms | 1.7 and 1.6 s |
| After the first and the second, with the placement held fixed | | 329 to 463 ms, and 0.7 to 1.3 s |
| Stop-the-world | 24 s without any alert | 86 s |

The pauses are under the limit of 1 s, but alert p99 misses 300 ms. An exchange ignores the machines' speeds, and gives a worker its
partner's tasks before its own have left. The planner's own moves are sequenced. In the restart, 158 workers got all tasks, which
prolonged the backlog. The leader's machine used 0.74 of its two cores.

### Sizing

These are the counts that the planner chose above, for the heavy profile. [Performance](../../docs/reference/performance.md) has the light one.

| Positions/s | Workers | Positions/s per worker |
| --- | --- | --- |
| 15,000 | 4 | 3,750 |
| 30,000 | 6 | 5,000 |
| 60,000 | 15 | 4,000 |
| 90,000 | 19 | 4,740 |
| 120,000 | 26 | 4,620 |

A coordinator of 40 workers used about half a core. A bulk load is [throttled](../../docs/internals/state.md#upload-backpressure) to what the object store takes.
