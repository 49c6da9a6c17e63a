# Start-up, compilation and idle cost

## Problem

A new worker took 4 to 7 s to join, on one core, against a target of 2 s. In its first 100 s the JIT compilers took
nearly a third of its CPU time. An idle coordinator took 5 to 7.5% of a core, against 3%.

Unless stated, the figures are from two AMD EPYC VMs with 8 CPUs. Their speed drifted by up to 30%, so only
figures from the same row or run compare.

## JVM options

Each row is one pair of clusters that ran at the same time: `bin/ebb bench fleet --trucks 100000 --legs 2
--rate 180000 --warm-up 20s --duration 60s`, on three pinned workers. Each cell has the variant, then its baseline.

| Variant | C2, CPU-seconds per worker | Loop, % of a core in the last 25 s | Events per CPU-second | Kept |
| --- | --- | --- | --- | --- |
| The JDK's default inlining | 30.7, 15.2 | 27.4, 26.1 | 91,000, 129,000 | no |
| Transparent huge pages | 14.3, 14.4 | 26.7, 27.2 | 125,000, 122,000 | no |
| A young generation of 16 MB | 15.1, 14.1 | 26.5, 26.9 | 115,000, 132,000 | no |
| A young generation of 256 MB | 12.9, 11.9 | 22.3, 22.4 | 158,000, 155,000 | no |
| Fewer loop optimizations | 11.7, 13.1 | 24.3, 24.1 | 148,000, 141,000 | no |
| C2 thresholds 3 times higher | 10.0, 13.1 | 24.6, 23.0 | 140,000, 146,000 | no |
| No uncommon traps | 10.4, 11.2 | 27.5, 22.1 | 139,000, 162,000 | no |
| No C2 for bytecode generators, S3 SDK and Ratis | 11.0, 12.6 | 23.1, 23.0 | 159,000, 153,000 | yes |
| An AOT cache, trained with 60,000 positions/s for 20 s | 10.8, 14.8 | 25.6, 24.7 | 156,000, 148,000 | |
| That cache, against itself without method profiles | 9.5, 14.0 | 26.8, 26.2 | 146,000, 122,000 | |
| The exclusions and a cache trained with 2,000 positions/s for 3 s, against neither | 9.5, 14.4 | 24.4, 24.3 | 161,000, 140,000 | |
| The cache of `ebb create-aot-cache` (30,000 positions/s for 15 s), both with the exclusions | 9.9, 11.8 | 19.9, 18.3 | 183,000, 186,000 | yes |

- **Wrong guess: reduced inlining had stopped paying.** The default still doubles C2's time, and the loop was no faster
  after 80 s, though C2 had not finished by then. A run of many minutes was not compared.
- A cache saves warm-up and no steady cost. In the last row, all threads together took 48.5 against 57.4 CPU-seconds per
  worker over the whole run. The longer training was no clear gain over the short one.
- Fewer loop optimizations save a tenth of C2's time, but would slow users' numeric loops for good.
- Huge pages and a larger young generation are within the noise.
- A compiler directive is the documented way to exclude C2 alone, but it needs a file's absolute path.
  `MaxNodeLimit` fits into `bin/jvm.options`.

## Time to join

`ebb node --standby` on one CPU, with MinIO and the fleet pipeline with 5,000 fences, until it logs its join.

| Variant | Three runs, alternating |
| --- | --- |
| Neither | 6.1, 6.2, 6.9 s |
| The C2 exclusions | 5.6, 6.5, 5.7 s |
| Those and the AOT cache, trained with 2,000 positions/s for 3 s | 4.1, 4.4, 4.7 s |
| Later, on a newer commit: the exclusions | 3.9, 3.6, 3.8 s |
| Those and the cache of `ebb create-aot-cache` | 2.7, 2.5, 2.5 s |

All of these already read only `ebb node`'s own options. By itself that cut the time to an argument error from
1.46 to 1.03 CPU-seconds.

**The target of 2 s is missed.** With the cache and before the exclusions, a profile gave C2 42% of the start and C1 21%. The
rest was mostly derived codecs (8%), picocli (5%), whose Java 5 classes the JVM cannot cache, and the pipeline's own
parsing of its fences (5%). Without C2 a start took 2.6 to 2.8 s against 3.3 to 4.2 s,
and without any compiler longer than with both. The next step would be to
compile a sealed type's codecs at their first use: the protocols define 186 of them at the start.

The cache is made by a command, and not at a node's first start. Training takes 55 CPU-seconds or more. A new
one-core worker has no such time to spare, and its machine may never start a second node.

The release archive and `benchmarks/copy-build` now include the cache. On a fully loaded 32-CPU VM with a directory store,
a start took 2.6 to 2.8 s with it, and 3.1 to 4.0 s without its method profiles. The compilers had 57% of the samples.
Lowering their priority before the options are parsed showed no gain. A later build, which also had huge pages, took 3.4
to 4.9 s, and 2.9 to 3.0 s without those pages.

## Idle cost

- The log writer's timer woke the loop 50 times a second. It now does so 4 times, after a second without entries.
  The loop's wake-ups fell from 97 to 55 a second.
- A standby no longer runs the flush timer.
- Checkpoints, durable ends and usage records now share a Raft entry per 200 ms. That was not compared within one run.
  The coordinators' threads took 2.5 to 3.4% of a core per node before, and 2.4 to 3.0% after.

| Node, without clients or an AOT cache | After 1 minute | After 2 to 5 minutes |
| --- | --- | --- |
| Standby | 2.2% of a core | 1.1 to 1.6% |
| Worker and following coordinator | 4.6 to 4.7% | 2.7 to 3.2% |
| Worker and leader | 8.2% | 4.8 to 6.5% |

**The leader misses the target**, and followers only just meet it. After 2 minutes, the leader's own loop takes
1.4%, its writes of the log position to S3 0.6%, Ratis 1%, and the compilers up to 2%. The worker's part is 1.1 to 1.4%.
A wake-up costs about 250 µs on these VMs.

On the 32-CPU VM, with the cache and a directory store, `/proc/PID/stat` over 30 s gave 1.7% for a standby, and 3.6, 3.7
and 5.2% for the coordinators, two minutes after their start.

An active worker's flush timer stays, since timers and retries depend on it. The log replica's system calls were not reduced.

## Unusual clients

One worker on one CPU, with 12 shards and a 128 MB cache, and log replicas on two other CPUs. The client was a
throwaway program that checked acknowledgements and record counts, but not the content of outputs.

| Case | Rate | The worker's CPU |
| --- | --- | --- |
| One record per request, from 1,000 connections in a closed loop | 20,000 requests/s, p99 81 ms to the acknowledgement | 48 µs a request |
| 100 kB records | 187 MB/s | 252 MB per CPU-second |
| 100 kB records that are also written to an output | 76 MB/s | 78 MB per CPU-second |
| Reading 300 MB of old 100 kB records | 210 to 291 MB/s | 230 to 330 MB per CPU-second |
| Reading 1.5 million old records of 90 bytes, with a header | 333,000 to 352,000 a second | 2.7 µs a record |

Nothing was changed for these. The worst is the first, at about ten times the cost of a batched record. Its profile was
led by the two socket calls of each request.

`ebb bench records` now repeats these cases and checks them. With one record per request, 1,000 Java producers on three
CPUs send less than the worker can take. A third of its loop's time is in `writev`, `recv` and `epoll`, and the rest is flat.

Lists had an entry per element, and a tombstone per removal. In chunks of 16 with a prefetched header, `--stage list
--keys 10000` went from 89,000 to 158,000 records/s, and from 13.0 to 7.2 µs, in one pair of runs. Flushes and merges fell
from 16% of the worker to 2%. The largest remainder is the cache miss on the first chunk.

## The AOT cache crashed the JVM

Five nodes crashed in the C1 compiler during concurrent demos, all in `ciReceiverTypeData::translate_receiver_data_from`
while compiling `TimSort`. The cache held the fleet example's classes. A coordinator loads those once to check the pipeline,
and the crash logs showed that the collection before the join had unloaded them. The cached profiles evidently still named them.

| Option | Cost | Kept |
| --- | --- | --- |
| No method profiles | About half as much C2 time again, by the first table | no |
| `-XX:-ClassUnloading` | Each deploy would leak its predecessor's static data | no |
| Training with a copy of the jar whose class files differ | The example loads its classes from its jar, as any other pipeline does | yes |

A node now takes none of the example's classes from the cache, against 49 before.

## A later measurement

At commit `0323b1e`, four `ebb node` processes had one CPU each, a directory store and 5,000 fences, while demos ran on the
other 28 CPUs. The start is the time until `ebb node --standby` logs its join. Idle CPU is from `/proc/PID/stat` over 30 s,
two minutes later, with the cache. [Another entry](earlier-figures.md#cores-start-and-idle-cost) has the figures.
