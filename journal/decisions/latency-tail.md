# The latency tail of a busy one-core worker

## Problem

Windows are late once a worker passes a load of about 0.7, and each 0.05 of usable load is 7% of the day's cost.

**No gain is established.** The largest change had to be reverted. The two that remain were not measured by themselves, and an event costs what it did.

## What an overrun consists of

A temporary patch logged each tick and round, and async-profiler's samples were divided by whether the worker had finished its wave at the next tick.
The table has one source worker of three, in one run at 160,000 positions/s. Noise took half of each core, the JVMs were one to three minutes old, and four tasks moved.

| CPU ms per tick | 915 ticks on time | 95 that overran, after another such tick |
| --- | --- | --- |
| Tasks, gateway, frames, commits, log replica and the rest of the loop | 24.8 | 26.4 |
| C2; C1 | 2.3; 0.6 | 6.5; 1.5 |
| Checkpoints and other background work | 0.7 | 4.0 |
| Standbys | 1.2 | 1.6 |
| Collections | 0.3 | 0.8 |

So a third of a late worker's time was work that no record waited for. A queueing model of eight workers under the [benchmark's noise](replayed-noise.md) ranked the remedies:

| Model, % of the windows that are late | At a load of 0.65 | 0.7 | 0.75 | 0.8 |
| --- | --- | --- | --- | --- |
| No other work | 13 | 19 | 28 | 44 |
| A compiler takes a quarter of the core, a sixth of the time | 21 | 46 | 81 | 97 |
| A tenth of the work is postponed while the worker is behind | 9 | 13 | 19 | 27 |
| A path that is 15 ms shorter | 11 | 17 | 25 | 38 |
| The same input with an interval of 80 ms; of 120 ms | 17; 12 | 23; 20 | 33; 31 | 59; 46 |

## Changes

| Change | State |
| --- | --- |
| C2 runs under `SCHED_IDLE`, and gets its share back under a backlog or after 1.5 s of starvation | Reverted: see below. |
| Checkpoint rounds and standbys' cuts wait for up to 2 s while the worker is behind | Kept. A backlog used to make a round due, since a task with long queues has no current standby. A failover at such a time replays up to 2 s more. |
| Preloads start after the wave, and a miss starts only those of its own task | Kept. They start up to 200 ms later, so a very busy key may miss more often. |
| A frame that is half an interval older than usual starts a round at once | Built, and not kept. It can save a late record up to 33 ms, but one slow sender would cost every target a further commit per tick. |

All four ran together beside a build without them, on an otherwise idle 32-core AMD EPYC VM. Each cluster had seven pinned workers, 160,000 trucks with all state cached, noise of gain 1,
and 850,000 and then 1,000,000 positions/s. Workers were about 0.75 busy with the noise. Every answer was correct. The first run waited 41 s for its host's CPUs.

| Three pairs of eight windows | Without | With all four |
| --- | --- | --- |
| The median window's p99, ms | 461; 261; 244 | 445; 226; 224 |
| Late windows | 7; 0; 0 | 5; 0; 0 |
| ns per event | 3,737; 3,341; 3,152 | 3,765; 3,264; 3,055 |

Most of that difference is probably the compiler's, and so is gone.

## The compiler in idle time fenced healthy workers

On one-core VMs, all threads of a JVM then spun for 1 to 3 s without any traffic, and the leader fenced the worker. One log replica's thread had 1,463 ms of CPU time in 2 s.
The thread that was to restore the compiler's priority spun too. A day without the change had no such episode.

**Wrong guess:** that a thread which waits for the compiler blocks, and so hands it the core. A profile of an earlier run on one machine has the loop in `SharedRuntime::handle_wrong_method` for hundreds of ms at a time: 527 samples, against 15 in a run without the change.
The likely cause is that the compiler invalidates a method's old code just before it installs the new. Preempted in between, it leaves every caller retrying, and `SCHED_IDLE` then gets 0.3% of the core.
A further attempt needs a watchdog that runs no Java code, or a far higher weight.

I had that profile before the change landed, and took its bursts for the busy host's stolen time without reading their stacks.
In three of four runs on that host, cold and overloaded workers also caught up much later than without the change. Their generators were saturated too, so I did not trust that comparison.

## What the correctness fixes since 0.4.0 cost

| Comparison | `28a7b922` | `1cfe3dbe` |
| --- | --- | --- |
| `DataPathBenchmark`, three pairs that each shared one CPU of a busy Intel VM, ns per event | 2,398; 2,414; 2,419 | 2,403; 2,456; 2,489 |
| Seven workers at 800,000 positions/s, side by side on the idle AMD VM, ns per event | 3,124; 3,525; 3,644 | no result; 3,507; 4,867 |
| The median window's p99 in those runs, ms | 171; 174; 185 | no result; 204; 573 |

The data path costs 0 to 3% more, and allocates the same 1,445 bytes. The profiles of three workers showed no single cause, so nothing was changed.
The measuring script failed in the first cluster run. In the third, `1cfe3dbe` made 197 migrations against 56, so only the second pair compares the cost of an event.

## Why events did not get cheaper

On the VMs of one full-size day, the tunnel and its kernel threads took 166 µs per packet that a worker sent, in a regression over 6,351 samples of 2 s. The bytes sent explained nothing.
A source worker on one machine has these TCP segments per second, at 160,000 positions/s with 16 producers and two targets:

| Peer | Segments | What bounds them |
| --- | --- | --- |
| Producers | 590 | Three per request. Linux delays an acknowledgement by at most 40 ms on a fast network, so no response can carry it. |
| Log replicas, in both roles | 305 | An append's segments, its answer, and an acknowledgement of each |
| Handoffs | 80 | One frame per commit. Receipts are at 3.4 a second, and rarer ones would pass the 500 ms after which a peer is suspected. |
| Standbys, the leader, a consumer | 70 | |

On the VMs, user code and its state access have 29% of the JVM's samples, and the compilers 11%. No further step that I examined would save 1% of a worker's load: the check of emitted records,
reused batch arrays, one hash per upload, or rarer receipts. Not tried, for lack of a tunnel to measure with: sending a batch of store requests over few connections, so that each request carries the previous acknowledgement.

The late windows without a move at that day's midday came from one VM that lost 30 to 60% of its core to its host for a minute. Only moving its tasks helps that.
