# Large clusters with common ticks

## Problem

[Earlier runs](two-hundred-machines.md) were lost to the stand-in store, and to asking many questions at once. So one script,
`measure-machines`, now runs at every size, with a small state. The store hashes objects by name and renames complete uploads into
place. It took a preload of 59 GB in five minutes on six 2-core machines.

## Zones

One grid over all workers sent a frame through relays in any zone, so a byte could cross up to four times, and the loss of one zone
broke paths between the two others. Each zone now has a grid, and the first hop enters the target's. The hop count is unchanged at 40,
200 and 1,000 workers. At 1,000 I expected at most 22 neighbors, as with one grid; an incomplete last layer allows 26. Only unit tests and
the simulation cover this.

## Runs

All used twice the heavy profile's `work`, and 16 producers that each write to every partition. Every verdict was correct.

| Build | Workers | Positions/s | Placement | Alert p50 and p99 | Finding |
| --- | --- | --- | --- | --- | --- |
| `aad905a` | 20 | 46,000 | Even, 65 ms | 145 and 284 ms | The script works. |
| `2794ab60` | 200 | 460,000 | Even, 45 ms | 384 and 1,778 ms | The 50 workers with an ingress task were saturated. |
| The optimizer, shortly before `74852505` | 200 | 400,000 | The planner's, 46 ms | 320 and 727 ms | The cluster's own p99 was 420 ms. The rest was spent in the producers. |

Two causes followed, by reasoning and not by a further run of 200:

- An acknowledgement from an ingress chain waits for a relayed receipt, which took a tick per hop. Five requests in flight did not cover
  that. Such receipts now take the forward order of turns.
- Frames arrive in the last turn of an interval, so a busy relayed chain misses the next tick and costs two. Five chains cannot fit
  300 ms, so outputs no longer get a chain of their own by default.

On an ordinary worker of the 200, the pipeline's `work` was 64% of the JVM's samples, and no engine method had over 6%. The tunnel took
a further 0.15 of the core. On the leader, planning was 11% of the samples, and socket reads and writes about 30%.

## The first run on 1,000 machines

Commit `398ddd6a` ran on 985 workers, three 4-core coordinators, eight 4-core generators and four store machines, at 1,700,000 positions/s
for 150 s after a warm-up of 60 s. All 333,513,949 positions and 3,312,529 alerts were correct. The rate was not sustained, so the planned
faults and scaling were left out.

| Finding | Next |
| --- | --- |
| The first generator also runs the checker, whose consumer connects to every worker. Its machine was saturated and it fell 38.8 s behind, which is the p99. The other seven lagged at most 1.2 s. I had proved the generators' rate, but not the consumer's fan-out. | A machine for the checker alone, and outputs on few workers by default. `dead-letters` and `rejects` have partitions everywhere. |
| The cluster's own p99 was 12.9 s early, and then 863 to 1,538 ms, with 282 to 438 ms of waiting for the consumer. | The same |
| The planner estimated that 1,125 to 1,176 workers were needed, and moved tasks throughout: 1,077 moves, the longest pause 1,815 ms. | A lower rate first |
| 81 moves exceeded the 800 ms timeout after their handover. | The cause is not established. A first packet between two of these machines can be delayed. |
| Seven generators did not report their counters. | Not investigated |

## A thousand workers on eighty machines

The simulation counts messages but no CPU time, and a thousand machines are costly. So 12 or 13 unchanged workers ran in one JVM on each one-core VM, with
`--max-workers 1000`, 6,250 tasks and 300 positions/s. That loads the leader like a real cluster, and says nothing about latency. Both runs were correct.

| Run | Leader's machine | Of which Raft's threads | Handovers that timed out |
| --- | --- | --- | --- |
| 960 workers, one coordinator | 1.1 to 1.2 cores | 0.17 | 137, for 2,368 moves |
| 975 to 985 workers, three coordinators, both changes below | 0.9 cores, and 2.2 during a failover and hundreds of moves | 0.03 | 3, for 2,132 moves |

- **Snapshots.** I had blamed the network for the timeouts. But Ratis's `AtomicFileOutputStream` makes a system call per byte, and no entry is applied meanwhile.
  A snapshot had 870 kB, came every 10 s, and took 19% of the JVM's samples. It is now written at once.
- **Segment changes.** Each worker closes and registers a segment every 5 s, and each of those started a Raft entry: 200 entries a second. They now share the periodic one.

The gains were not measured separately. Two thirds of what remains is the machines' tunnel, and planning takes 0.15 cores.

## Two hundred workers with exchanges

[The last section](#the-figures-of-the-third-release) has the figures. What the runs left open:

| Finding | Next |
| --- | --- |
| On 63 workers, nearly all late traces had queued on one worker, which had 144 tasks of the last chains. Its stalls delay a large share of all alerts. | A lower target load for workers with many outputs |
| The second swap left three workers overloaded. It sorted them by chain and speed, and so could pair one chain's fastest with the next one's slowest. | The order now alternates. That cause is inferred, and the change has not run on machines. |
| A moved ingress task delayed its producers by up to 1.2 s. Probably each of five retries waits behind other partitions' acknowledgements. | Answer all but one of the redirected batches for the new owner. |
| A scale-out by five workers cost 6 s. Queues formed on a new worker first, and then on old ones. | Not investigated |
| Two minutes after the restart, the cluster took only 210,000 positions/s, and later 490,000. The planner made over 4,000 moves meanwhile. | Not investigated |

## The figures of the third release

Each worker has one core and 4 GiB on shared AMD EPYC hosts, whose speeds differ by 2x or more, with a user-space tunnel between
machines. The fleet pipeline has twice the heavy profile's `work`, about 140 µs a position. Each size ran once, and every answer was correct.
A 10 s window is *late* if its alert p99 is 300 ms or more. The figures leave out the warm-up, whose first minute has a p99 of up to 12 s.
Those that name no commit are recorded at `08011231`.

```sh
work=$(printf -- '--param work.%s ' parse=8000 enrich=8000 geofence=20000 deviation=24000 scoring=20000 alerting=20000)
benchmarks/measure-machines $machines --coordinators c1 --checker k1 --seed 9600 --selection-file selection \
  --node-options "--workers 200 $work" -- --legs 72 --warm-up 120s --rate 400000 --duration 520s \
  --producer-property max.in.flight.requests.per.connection=5
```

[The benchmarks](../../benchmarks/README.md#ebb-on-several-machines) explain `$machines`. The selection file has lines such as
`planner=even`, `workers=40` and `flush_ms=30`, and may change during a run. A value of 0 leaves the choice to the planner.
`benchmarks/summarize-reports FILE.csv` prints CPU, messages and migration pauses per 10 s.

### Latency against size

Each worker gets 2,000 positions/s and 2,000 trucks, from 16 producers in all. The count is fixed, and the planner chooses the placement and the interval.
The last row is of commit `d3159a3d`, with 72 legs per truck. The others are of `58f43c99`, with one leg and the benchmark's default producers.

| Workers | Handoffs | Alert p50 | p99 of the median window | p99 of the worst | Late windows |
| --- | --- | --- | --- | --- | --- |
| 10 | Direct | 145 ms | 222 ms | 292 ms | 0 of 24 |
| 20 | Direct | 148 ms | 240 ms | 296 ms | 0 of 24 |
| 40 | Relayed | 134 ms | 235 ms | 376 ms | The first 5 of 24 |
| 200 | Relayed, with an ingress chain | 165 ms | 237 ms | 1,241 ms | 3 of 18, from queues on single workers |

**Exchanges and proxies have not run on 1,000 machines.** [Commit `398ddd6a`](#the-first-run-on-1000-machines) was correct there, and missed the limit.
With 975 workers on 75 machines, three coordinators and 300 positions/s, the leader's machine used 0.9 cores, and 2.2 during a failover with hundreds of moves.

### Planners

One run had 170,000 positions/s from eight producers, a pool of 79 workers, 200 shards and an interval of 66 ms. The selection changed in the order of the rows.

| Planner | Workers | Mean load | Alert p99 | Late windows |
| --- | --- | --- | --- | --- |
| Ebb's, fixed count | 79 | 0.62 | 242 to 316 ms | 1 of 5 |
| **Ebb's**, from two minutes after it took over | **63** | 0.66 | 250 to 421 ms | 5 of 12 |
| Ebb's, fixed count | 58 | 0.70 | 271 to 439 ms | 4 of 6 |
| Ebb's, fixed count | 54 | 0.74 | 329 to 383 ms | 4 of 4 |
| `staged`, fixed count | 54 | 0.68 | Up to 24 s | All |
| `cpu-threshold` | 66 | 0.76 | 23 s, rising to 38 | All |
| `ds2` | 58 | | 46 s, rising to 75 | All |

Both CPU-only planners kept a count at which the backlog grew. **Ebb's keeps up, but does not hold 300 ms in every window.** No full offline search was run at this size.

### Moving 59 GB

This continues the run on 200 workers, of which the planner needed 158 at its target load. `planner=swap-even` and then `planner=swap-odd` move
every task, each with half of the workers uninvolved, and then hold the placement fixed. **The pauses meet 300 ms, and alert latency does not.**

| Move | Duration | Pause of a task | Alert p99 per window |
| --- | --- | --- | --- |
| The first half | 20 s | p50 20 ms, at most 253 ms | 735, 342 and 308 ms, and then under 260 ms |
| The second half | 15 s | At most 257 ms | 1.4 s, rising to 18 s: the new placement overloaded a few workers. |
| Stop-the-world: all workers restart without their state files | | Over 30 s without any alert | Up to 165 s, until the load ended three minutes later |

No uninvolved worker processed less than half of its usual rate in any second of a move. The restart began with the second half's backlog.
The producers of a moved ingress task wait longer than the task does: up to 1.2 s.

### Faults

Commit `d3159a3d` ran on 75 workers and three coordinators, with `--partitions 20` and 140,000 positions/s.

| Event | Highest alert p99 per 5 s |
| --- | --- |
| `ebb scale 70` | 1.9 s |
| `ebb scale 75`, onto new JVMs without an AOT cache | 6.3 s |
| The leader is killed | 0.7 s |
| Three workers lose power | 4.0 s |

### Sizing

These are the counts that the planner chose or estimated in the runs above. They allow a worker about a third of a core of user code.

| Positions/s | Ingress chain | Workers | Positions/s per worker |
| --- | --- | --- | --- |
| 140,000 | Yes | 60 | 2,330 |
| 170,000 | No | 63 | 2,700 |
| 400,000 | Yes | 158 | 2,530 |

A bulk load is [throttled](../../docs/internals/state.md#upload-backpressure) to what the object store takes. The 200 workers loaded 59 GB into eight 2-core store machines in two and a half minutes.
