# Moves as clients see them

## Problem

A move paused its task for 49 ms in the median, but delayed its alerts by 142 ms. Most windows with moves were late.

## Method

`benchmarks/measure-moves` on ten one-core AMD EPYC VMs, between five and ten workers, with 16 Java producers and SCRAM. Each truck task had 5,500
trucks. A task's *pause at the clients* is the highest latency of its alerts in the second around its move, less that of a usual second
(`tools/CompareMovedKeys.java`). Timelines came from temporary event logs, compilation logs and async-profiler.

Each row is one run with correct answers. The rows are no controlled comparison: the VMs' speeds differed severalfold and changed between runs, and
the last four rows also have data-driven commits and cheaper events.

| Build | Placement, interval | Positions/s per task | Pause on workers: p50, longest | At clients: p50, longest | Late windows of 14 |
| --- | --- | --- | --- | --- | --- |
| Before | even, 70 ms | 21,000 | 49, 111 ms | 142, 726 ms | 11 |
| A redirected batch is forwarded too; one VM saturated | even, 70 ms | 21,000 | 70, 336 ms | 238, 4,731 ms | 14 |
| Staggered redirects, one copy at a time, a warm-up that yields | planned, 100 ms | 18,000 | 47, 230 ms | 163, 718 ms | 7 |
| The warm-up packs, compresses and forwards | planned, 100 ms | 18,000 | 41, 121 ms | 97, 874 ms | 3 |
| The working set from the object store | planned, 100 ms | 28,000 | 64, 158 ms | 245, 1,540 ms | 3 |
| Entries that become hot are copied; [four to eight workers](earlier-figures.md#moving-half-of-the-state) | planned, 100 ms | 28,000 | 44, 281 ms | 94, 1,800 ms | 5 |

The goals of 100 ms at p99, 300 ms at worst and no late window are missed.

## The producers

After a redirect, a Java producer connects and authenticates, resends two batches one at a time, and only then sends new records. The first
of them reached the consumer 140 to 280 ms later than usual, although the task had long resumed.

| Step | Result |
| --- | --- |
| The old owner forwards each batch that it redirects, and a duplicate is acknowledged with its original | A worker's second task arrived almost unnoticed. Its first left a gap of 150 to 300 ms, while 16 clients authenticated at once. |
| One redirect every 40 ms. Until its turn, a producer gets the new owner's acknowledgements. | The first tick after the move is processed on time, on a warm target. |
| Both workers keep pacing their producers, which they had suspended for 300 ms | Not measured by itself |

Rejected: acknowledging the batches behind a redirected one, so that only one is retried. A client would see a success after an error, which
librdkafka is understood to treat as fatal. That was not tested.

**Wrong guess: the Raft commit.** It takes about 20 to 30 ms on busy coordinators, which fits into the idle part of an interval. So a
handover without Raft was not built. The pauses of 0.8 to 0.9 s that `ebb status` showed in these runs all occurred during the preload, between JVMs that had just started.

## The copy

A truck task's copy was 14 MB, of which 11 were unchanged legs. On a ramp, a saturated source thus lost about one task a second.

| Change | Result |
| --- | --- |
| The oldest copy goes first, and a small rest stays paced until it stops shrinking | The unpaced phase before the pause fell from 100 to 500 ms to mostly under 100, including the wait for a commit. |
| The target loads the checkpoint's working set from the object store | The source sends 2 to 5 MB in most moves. New workers had all their tasks 3 to 9 s after their activation, as before. Not measured on a ramp. |
| An entry that is first read or preloaded during the copy is exported | Not isolated. Before, the first block on a new owner waited 130 to 300 ms for reads. It still waits at times. |

## The warm-up

| Finding | Change |
| --- | --- |
| Its load took half of the core, and each compiler, at nice 5, only 15%. A stage was interpreted for 4 s, and optimized only after the end. | It pauses while the compilers work. |
| Ticks of 4 or 8 ms cost as much as the records. | Ticks of 25 ms, with rounds of 128 KiB |
| 1,000 records rarely included an assignment or a leg, so the first one deoptimized every stage. | Batches with rare sizes are added from up to 10,000 records. |
| On its loopback address, it neither packed nor compressed anything. | It takes the real worker's setting. On the faster VMs, a first task's slowest alert fell from 400 to 650 ms to 240 to 370. |
| The core idled for a second before it, and for a second after it. | It starts with the first sample, and runs until the first migration. |

C2 in `SCHED_IDLE`, alternating with `SCHED_BATCH` every 2 s, made no difference above the noise.

**Wrong guess: the warm-up leaves worse code for good.** On one machine, a fourth worker took an even share of 240,000 positions/s. Its loop cost 41% more than the
others' from 15 to 35 s after its activation, 35 and 20% more in the next two such periods, and 3 to 4% more from then on.

Three new workers then ran side by side with equal loads. Earlier profiling of loops (`Tier2BackedgeNotifyFreqLog=15`) left the loop's cost unchanged.
Profiling after 2^12 calls as well made it up to 9% higher, and gave C2 more work. Neither was kept.

## What remains

A worker's first truck task delays its alerts by 100 to 500 ms, and by over a second on the slowest VM. In that time the worker authenticates
its producers with cold code, opens its links, takes a checkpoint, and waits for its first remote reads. Not tried: warming up SCRAM and Metadata, and
copying the unread successors of the hottest keys.
