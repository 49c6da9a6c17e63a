# The cost of an event outside the data path

## Problem

One thread's [data path](data-path.md) took 0.85 of the third release's time, but a whole cluster gained nothing. The target for everything
outside the data path was 700 ns per event instead of about 1,500. **It is missed.**

## Method

Profiles are of `ebb bench fleet --workers 3 --legs 4 --threads 16 --all-partitions --warm-up 70s`, with the AOT cache, at 330,000 to 480,000 positions/s.
The totals are thread CPU times, which async-profiler splits. Every answer was correct. The machine was a shared AMD EPYC VM whose other CPUs ran builds,
and one build's total varied by 20% between runs. So a change is judged by its part's ratio to the data path of the same run. A gain under 1% of the total is not established.

Three workers overstate the fixed cost. Each is also a coordinator, and runs several chains, for 3.3 commits per interval.

## Where the gain went

One run each at 480,000 positions/s, in ns per event.

| Part | `7cd95514` | Before this work |
| --- | --- | --- |
| Data path, with LZ4 and the records' headers | 3,564 | 3,104 |
| Standbys: holder; feed | 0 | 152; 101 |
| Coordinators, with their own compilers once they are separate JVMs | 125 | 317 |
| Checkpoints, merges, uploads | 167 | 219 |
| Workers' compilers | 258 | 293 |
| Log: replicas; writer | 304; 125 | 265; 130 |
| Collections | 180 | 170 |
| Blocks and the scheduler; `epoll` and timers | 143; 109 | 154; 165 |
| Gateway; sockets; sinks and fetches; links | 105; 114; 69; 42 | 88; 122; 66; 41 |
| **Total** | **5,304** | **5,390** |

The data path's gain was thus real, and the standbys and the coordinators' JVMs took it back.

## Changes

| Change | Share of the CPU time, before and after | Cost |
| --- | --- | --- |
| Tasks with current standbys are checkpointed every 30 s, or after 10 s of a worker's execution, instead of every 5 s | Checkpoints 3.8 to 4.1%, then 2.1 to 3.2%. Holders also refresh their working sets less often. | A crash of the whole cluster replays up to 10 s of work instead of about 3 s. Logs and seeds are longer. |
| A link cuts after 300 ms of its tasks' execution, 1 to 4 s apart, instead of every second | Standbys 4.7 to 5.6%, then 2.6 to 4.3%, with the rows above and below | A holder replays up to 300 ms of execution in a failover. |
| Deltas are transposed in blocks of 8 by 8 bytes | 1.3%, then 0.5% | |
| C1 calls `DirectMethodHandle.allocateInstance` instead of inlining it | 1.2 to 1.5% in the native call, then none. A lambda took 21 to 37 ns instead of 60 to 114 in a loop. | The JVM prints a line at a node's start. |
| Loops instead of streams in the code of each block and commit | Those streams took about 1%. The gain was not isolated. | |
| A report reads only the background threads' files in `/proc` | The scan took 0.3%. The gain was not isolated. | |

The highest later shares are those of an overloaded run at 400,000 positions/s, with seven migrations. The five others had 330,000.
The interval stays at 10 s for 20 s after the members change, since a drain waits until the segments on the leaving node are obsolete.
An overloaded task makes no periodic cuts, so its standby does not count, and it is checkpointed as before.

**Code that runs once per block is two orders slower than in a loop.** `Block.hasSlice`, one `anyMatch` over about 20 inputs, took about 20 µs a call.
The likely cause is that a wave's records evict that code from every cache. The cost of a round then follows the amount of code that it touches.
No method outside the data path, LZ4 and the system calls has over 0.7% of the profile.

## What did not help

| Idea | Result |
| --- | --- |
| Loading a decompressed batch into the cache just before it is parsed | No change. I took 2% in `JsonScanner.require` and `Literal.matches` for cache misses. |
| Optimizing a method after 2^17 calls instead of 2^15 | Compilers took 0.13 of the data path's time, against 0.09 to 0.18 in five other runs. A new worker's warm-up would need four times the records. |
| Eight times the thresholds only for Netty, Kafka's classes, the log and the worker | Compilers 0.10, but the other parts 7% more. It only postpones the compilation. |
| No inlining by C2 in those packages | Compilers 0.12, in a run without migrations. Not established. |
| A young generation of 512 MiB | Collections 0.8% instead of 1.2 to 1.4%, for 250 MiB and a `Watchdog` that sees a full heap later. On 12 workers they take only 0.9%. |

In its second minute, C2 compiles the code that runs once per request or batch, which then reaches its 2^15 calls. Each migration adds deoptimizations.

Not built: one hash per upload, since all uploads took 0.5% with a directory store, and a longer straggler timeout, for an estimated 0.4% on 12 workers.

## Twelve workers

`ebb bench fleet --workers 12 --rate 2000000 --trucks 400000 --legs 4 --threads 16 --all-partitions --warm-up 70s --duration 40s` ran in turn with the release,
on an idle 32-core AMD EPYC VM. The new build has these changes, but not the data path's batched handoffs and reads. Threads are in ns per event.

| Three runs | `7cd95514` | This work |
| --- | --- | --- |
| Events per CPU-second | 247,554; 273,404; 273,542 | 308,877; 311,065; 328,666 |
| Worst window's p99, ms | 421; 341; 412 | 283; 245; 257 |
| Workers' loops | 3,450; 3,167; 3,200 | 2,862; 2,834; 2,687 |
| Log replicas | 159; 164; 159 | 138; 137; 131 |
| Compilers | 162; 133; 142 | 151; 151; 152 |
| Low-priority and I/O threads | 147; 69; 75 | 25; 36; 24 |
| Collections | 88; 68; 78 | 33; 30; 30 |

The medians' ratio is 1.14. The loops have 88% of what is left, so all other threads together cannot give more than another 1.13.

## Three workers, afterwards

Commit `8d2ae061`, which also has the batched handoffs, ran in turn with the release at 450,000 positions/s. All runs had the profiler attached, on a quieter machine than the first table's.

| Three runs, ns per event | `7cd95514` | `8d2ae061` |
| --- | --- | --- |
| Data path | 2,467; 2,255; 2,311 | 1,890; 1,857; 2,185 |
| Everything else | 1,353; 1,122; 1,180 | 1,206; 1,161; 1,368 |
| Of that, standbys | 0 | 102; 91; 101 |
| Checkpoints, merges, uploads | 148; 114; 111 | 64; 89; 60 |
| Workers' compilers | 206; 181; 170 | 236; 204; 240 |
| Coordinators | 98; 87; 87 | 156; 137; 180 |
| Events per CPU-second | 221,518; 289,570; 280,936 | 295,290; 285,400; 296,677 |

The parts are shares of a 5 s sample of the threads, and the last row covers 37 s. So on three workers the cost outside the data path is only back at the release's,
now with standbys, and the medians' ratio is 1.05. Each new run had one window of 1.0 to 1.3 s, when the profiler attached to two JVMs per core. That cause was not isolated.

## Fixed cost and bytes

`benchmarks/measure-fixed-cost` had four nodes, three of them coordinators, and eight producers, on the busy machine. It now counts child processes. Each row is one run.

| Flush interval | % of a core at 400,000 positions/s | At 5,000 | Of that: loop; replica; compilers |
| --- | --- | --- | --- |
| 100 ms | 58.5 | 14.1 | 6.8; 1.8; 2.3 |
| 50 ms | 67.9 | 20.6 | 10.1; 3.5; 3.7 |

The target of 10% at 50 ms is missed, so the interval stays at 100 ms.

Over 60 s at 300,000 positions/s, without migrations, those nodes sent each other **43 bytes per event**, against a target of 35: 28.8 for the log, 11.2 for handoffs,
and 3.2 for standbys. The log's part is two copies of a packed position, so only a smaller record or fewer copies can close the gap.
A handoff's target follows from its key, so it stays within a zone only if both chains run there. Placement was not changed for that.

## Twelve workers, at the end

With the command of [the first comparison](#twelve-workers), `fc4d7b04` made 284, 329 and 346 thousand events per CPU-second, against 228, 273 and 299 thousand for `7cd95514`.
The medians' ratio is 1.21.

`4282dd89` then ran in turn with the release and the baseline, on an idle 32-core AMD EPYC VM. Every answer was correct. `d2454fc` has no `--all-partitions`, which favors it.

| Three rounds | `d2454fc` | `7cd95514` | `4282dd89` |
| --- | --- | --- | --- |
| Events per CPU-second | 160,294; 128,754; 182,559 | 231,080; 241,634; 317,417 | 387,451; 376,617; 372,483 |
| Worst window's p99, ms | 22,626; 53,510; 31,277 | 1,590; 515; 245 | 203; 216; 206 |
| Migrations, with the warm-up | 263; 291; 343 | 59; 55; 47 | 38; 44; 37 |
| CPU-seconds of the generator and checker, not counted | 503; 457; 455 | 382; 289; 233 | 234; 234; 239 |

The medians' ratios are 2.35 and 1.56, so the goal of twice the release is missed. The host's noise probably inflates both. The CPUs waited 39, 1,043 and 6 s for the host
during the two older builds together, and 85 (with a run of the peers' benchmark), 20 and 4 s during `4282dd89`. The release's clients also cost more in its two slow runs.
The quiet third round gives 2.04 and 1.17. The baseline was overloaded in every run.
