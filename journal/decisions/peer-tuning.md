# Tuning the peers

Our cost claims are ratios to Flink, Kafka Streams and Jet, so a slow peer would be a false result.
[benchmarks/peers](../../benchmarks/peers/README.md) has the final setups and figures.

Each figure here is one checked run on an AMD EPYC VM with 8 cores: six for the engine and three brokers, two for
the clients. It has 400,000 trucks with 2 legs unless stated, and is in events per CPU-second with the brokers.
A "before" and its "after" ran on the same VM. Two repeats differed by 0 and 6%, and VMs by 35% or more.

## One implementation of the stages

The choice was between three ports of the stages and one adapter. The adapter reads the `Pipeline` graph, so it names
no class of the example, and each optimization of the parser or the geometry reaches the peers too. It also ran
Nexmark without a change. We did not build a port to compare with. In the profiles, the adapter's own frames had
15 to 25% of a worker's samples, nearly all at the loads that miss the CPU cache, which a port has too.

These measures were there from the start, because an earlier throwaway Flink job had needed them, and were not measured
singly: fused stages, a write-back cache, pre-aggregated rollups, generated serializers, object reuse, no shuffle
before the truck stages, and universal compaction. So were Kafka Streams' batched handoffs and Jet's idle intervals.

## Steps

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Jet: keep legs on the heap too, not only in the replicated map, whose blocking reads stalled the cooperative threads | 76,132, p99 31 s | 92,358, p99 11 s | yes |
| Cache a truck's record encoded and overwrite it in place: Flink (the same step cut the producers' retry backoff to 5 ms) | 66,085 | 73,536 | yes |
| The same: Kafka Streams | 82,424 | 92,643 | yes |
| The same: Jet | 92,358 | 97,930 | yes |
| The same: Jet without snapshots, two pairs | 156,034; 137,597 | 136,315; 132,189 | no |
| 4 partitions instead of 12: Flink | 73,536 | 74,962 | yes |
| The same: Kafka Streams | 92,643 | 97,125 | yes |
| The same, and 400,000 positions/s instead of 300,000: Jet | 97,930 | 112,429 | yes |
| Kafka Streams: heap stores instead of RocksDB | 97,125 | 103,377 | yes |
| Followers fetch 1 MB or wait 50 ms: Jet | 97,930 | 92,732 | no: the brokers' share fell from 34 to 29%, but the total did not |
| 16 MB segments and 40 s of retention, to reuse pages: Jet without snapshots | 136,315 | 145,780 | no: a backlog of 40 s would lose input |
| Flink: 30 s checkpoints instead of 10 s | 103,899 | 115,218 | no: it needs longer runs and windows |

The encoded cache was a surprise. We expected decoded objects to be fastest. But the stages' records are immutable,
so each position stored a new object in an old row. The garbage collector's threads used 41% of a core in Flink, and
13% afterwards.

Page allocation for the page cache had 3 to 37% of a broker's samples. A VM pays more for a page that it has never
touched, so a broker that has run for days is cheaper. The retention row estimates that at 7% of the total or less.

## Against the throwaway job

The Flink job that preceded the design ran 40,000 trucks with 8 legs on another machine, with 4 cores for Flink and 3
for the brokers. On that workload:

| Setup | Throwaway job | This one |
| --- | --- | --- |
| Exactly once, RocksDB, 1 s checkpoints, 450,000 positions/s | 91,000, p99 1,603 ms | 98,061, p99 1,520 ms (70,526 at 400,000/s on our slowest VM) |
| Heap, no exactly-once | up to 149,000, saturated at 958,000/s | 137,224, sustained at 600,000/s |
| A p99 under 300 ms | 4,000 at 15,000/s | 5,688 at 20,000/s, with 400,000 trucks |

Two cores for the clients limited us to about 600,000 positions/s, so we did not find the peers' highest rates.

## Holding 300 ms

| Setup | Positions/s | Alert p99 | Per CPU-second |
| --- | --- | --- | --- |
| Flink, heap and changelog, no materialization, 100 ms, 3 slots | 100,000 | 541 ms | 25,805 |
| The same, 50 ms, 2 slots, 2 partitions | 50,000 | 468 ms | 15,800 |
| RocksDB and changelog, materialized every 10 s, 50 ms, 2 slots | 50,000 | 543 ms | 13,924 |
| The same | 20,000 | 231 ms | 5,688 |
| The same, 100 ms, one slot, all data on tmpfs, one leg | 50,000 | 311 ms | 21,773 |
| The same on disk, 80 ms, 2 legs | 30,000 | 833 ms | 13,261 |
| The same, 100 ms | 20,000 | 869 ms | 10,605 |
| Kafka Streams, 30 ms commits, 2 threads | 50,000 | 344 ms | 16,380 |
| The same, one thread and one partition | 50,000 | 294 ms | 29,138 |
| The same | 100,000 | 2,243 ms | 54,503 |
| Jet, 100 ms snapshots | 20,000 | 631 ms | 7,086 |

Turning off Flink's materialization was a wrong guess: each checkpoint's metadata lists all changelog files since the
last one, and the median latency was 228 ms instead of 84. With it, the p99 is about 170 ms between materializations
and 400 to 700 ms during them. Every transaction costs broker time, so one thread is much cheaper than two. Jet's
snapshots are never incremental.

## Failures and rescaling

The figure is the longest alert latency at 100,000 positions/s. These pairs did not always share a VM.

| Engine and event | First try | Second try | Change |
| --- | --- | --- | --- |
| Kafka Streams, kill | 18.0 s | 6.6 s | heap stores instead of RocksDB, and 3 threads with 6 partitions instead of 2 with 12 |
| Flink, kill | 18.6 s | 25.8 s | 3 slots instead of 2, on a slower VM |
| Flink, rescale | 23.1 s | 17.0 s | 3 to 6 slots instead of 2 to 4 |
| Jet, kill | never resumed | 22.9 s | 3 threads instead of 2 |
| Jet, rescale | 63.2 s | 37.6 s | 1 to 2 members instead of 2 to 4 |

In Jet's first try, a snapshot of the old execution was rescheduled into the new one ("new snapshotId equal to previous"),
and no further output was committed. We did not find out whether a setting avoids that.

The write-back cache makes these stalls longer: after a restart it is empty, and each truck costs four reads of RocksDB,
or a blocking read of Jet's map. A job that loads its cache in the background would recover sooner. We did not try that,
or ForSt.

## Comparisons with Ebb

These have 32-CPU AMD EPYC VMs that were otherwise idle, and every answer was correct.

At `28a7b922`, two setups ran at a time, on separate halves of the CPUs and one disk. The host disturbed the first runs of `jet-fastest` and `flink-fastest`.

| Setup | Events/s | Events per CPU-second, each run | p99 |
| --- | --- | --- | --- |
| `ebb`, **sustained in none of three runs** | 1,200,000 | 359,995; 226,352; 344,571 | 14.9; 10.3; 6.2 s |
| `jet-fastest` | 650,000 | 167,668; 225,144; 219,085 | 293; 285; 283 ms |
| `flink-fastest` | 650,000 | 175,215; 205,328; 200,635 | 455; 439; 440 ms |
| `flink`, exactly once | 500,000 | 172,946 | 12.2 s |
| Nexmark q7: Ebb; Flink | 300,000 | 255,609; 265,879 | 1,064; 903 ms |
| Nexmark q11: Ebb; Flink | 300,000 | 204,128; 236,780 | 1,199 ms; 10.3 s |

The cause of Ebb's backlog was not isolated. The suspects are the disk, which it shared with Kafka's brokers, and a congestion of the ingress and a cascade of moves,
which were both fixed afterwards.

With those fixes, `4282dd89` ran `taskset -c 0-15 benchmarks/peers/compare ebb` once, alone on another VM of that kind. It sustained 1,200,000 positions/s at 327,040 events per CPU-second,
with a p99 of 187 ms (228, 149 and 195 by window). That is 1.49 times the median of `jet-fastest`, 1.63 times that of `flink-fastest` and 1.89 times `flink`, across machines.
Both the code and the disk's sharing changed, so the run does not tell the suspects apart.

Earlier commits ran in turn, and sustained the same rates:

| Commit | `ebb` (p99) | `jet-fastest` | `flink-fastest` | `flink` |
| --- | --- | --- | --- | --- |
| `66367be4` | 301,227; 357,806; 359,643 (782; 161; 169 ms) | 194,252; 225,103 | 193,153, at `e6a02b5a` on another VM | |
| `7f07c87` | 283,772 (278 ms) | 219,587 | 211,554 | 172,188 |

At `7f07c87`, brokers took 25 to 29% of the peers' CPU time, and 55% with `streams-low-latency`. The CPUs waited 19 s for the host during `ebb`, and 83 s during `jet-fastest`.
