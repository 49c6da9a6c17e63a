# Read-ahead, and less rewriting

## Problem

At the peak the cluster made 3,900 GETs a second, one for each leg that a truck reached. Runs were sorted by hash, so a truck's legs were scattered.
Uploads and merges took another 9% of a saturated JVM. [Earlier work](cold-reads.md) had overlapped the reads, but not reduced them.

All runs below had four one-core AMD EPYC workers, an even placement, six producers, and every answer checked. The hosts were shared: with equal
wake-up counts, a kernel thread's time differed by 26% between two runs. The slowest worker was 0.8 busy at 70,000 events/s, so the runs have half of a peak worker's load and state.

## What a request costs

A C program read ranges from the benchmark's store for 3 s per cell. Times are the whole machine's, per request. The paced rows include the idle machine's own load.

| Pattern | 4 KiB | 16 KiB | 57 kB |
| --- | --- | --- | --- |
| One at a time | 1,098 µs | | |
| 8 every 25 ms | 538 µs | | |
| 32 every 100 ms | 367 µs | 628 µs | 998 µs |
| The same, pipelined on one connection | 306 µs | 530 µs | |
| 64 at a time, without a pause | 102 µs | 199 µs | 452 µs |

**Wrong guesses:** that a request is worth 70 kB, and that pipelining would remove most of its cost. In a burst it is worth 11 to 27 kB. So the first
window went from seven further entries to three, the largest from 28 to 15, and pipelining was not built.

## The order of a run

| Option | Judgment |
| --- | --- |
| Lexicographic keys | Needs separator keys in the index and a comparison sort, and varints are not in numeric order. Not built. |
| A marker in the keys of new tables | No conversion, but existing state never gains, and every user of table names changes. Not built. |
| A hash of the key's prefix, plus its final varint | Built. The index and the radix sort stay, and a key's successor can be computed. |

The window follows the cached predecessors, like the kernel's context read-ahead, so there is no state per key. Rewritten entries leave gaps until a garbage merge.
That takes hours in the fleet pipeline, and no run was long enough to show its cost.

A move keeps only the current leg, so each truck's next leg still takes a request. The `preload` hint hides that wait, and therefore stays.
Letting other records pass a miss was not built: it changes the order that a replay must repeat, and 15 late windows at a steady load each showed at most 3 ms of state reads.

## 72 legs against one

56,000 trucks, `--memory 600m`, 280,000 positions/s and a 100 ms interval. Every task moved before the load, and a patch disabled reads from peers.
Without read-ahead, this load would make about 550 GETs a second. In the last phase 1% of the trucks scan their legs.

| Pair | Seconds at this rate | GETs/s | Cores with 72 legs | With one | Difference |
| --- | --- | --- | --- | --- | --- |
| First | 0 to 80 | 411 | 2.87 | 2.31 | 24% |
| | 90 to 160 | 119 | 2.40 | 2.22 | 8% |
| | 170 to 230 | 91 | 2.61 | 2.48 | 5% |
| Second, with all changes | 0 to 70 | 439 | 2.95 | 2.34 | 26% |
| | 80 to 140 | 196 | 2.54 | 2.18 | 17% |
| | 150 to 190 | 113 | 2.32 | 2.16 | 8% |

The goal was 5% and 20 ms. In the second pair, the median window's p99 was 504, 234 and 192 ms with 72 legs, against 231, 201 and 199.
The 1% scan had no late window in that run, with a p99 of at most 259 ms. In the first pair a profiler ran then, and both runs had late windows.
Part of the difference is the hosts: in the second pair's first phase, the log's I/O thread also took 22% longer. Profiles of the last phase put all
reads, checkpoints, merges and uploads at 2.6% of a core within the JVM, and at 2.2% with one leg.

The first position of each truck is one remote read, at about 0.7 ms on a JVM that is still compiling. With 14,000 trucks per worker, alerts were up to 13 to 20 s late. Nothing here helps that.

## What each change gained

| Change | Before | After |
| --- | --- | --- |
| Large runs are merged only once lookups have paid for it. Bytes to the store per event, in the minutes after a bulk load; the later run had half the trucks. | 20 to 58 | 6 to 8 |
| A fixed threshold for G1's marking. Its cores in the first phase above. | 0.073 | One cycle in 280 s |

The 9% had been the tier merges of the bulk load, and not the checkpoints of hot rows, as first assumed. So rounds were not made rarer.
That counter of bytes missed closed connections. The store's own log later showed 13 to 14 bytes per event in most half minutes, and 8 to 14 with one leg.

G1 had counted the bulk load's large arrays as 892 MB/s of promotion, and its adaptive threshold was still 0 almost two minutes later.

These were not measured by themselves:

- **Downloads.** Tripling the last minute's reads took the first positions for a lasting rate. In a run with 24 legs, saturated workers downloaded 52 MB/s at the peak.
- **Snapshots in pages.** Copying dirty entries into a fresh mapping was 11.5% of the JVM in a bulk load. The load did not get faster.
- Tiers of eight runs, working-set parts that are compacted at a quarter, signatures that last ten minutes, and incremental garbage estimates.

## A scan of all legs

60,000 trucks with 36 legs and 12 shards. About 45 s after a scale-in from four workers to two, `--scan-percent 100 --rate-points 0:25000,1:200000,21:200000` began. One run each.

| Build | Last alert after | GETs | Bytes read |
| --- | --- | --- | --- |
| 0.1.0 | 211 s | 668,000 | 5.2 GB |
| Read-ahead | 92 s | 131,000 | 4.3 GB |
| Also windows at a sequence's start, no gaps for false positives, and fewer downloads | 93 s | 137,000 | 3.3 GB |

The goal was five times as fast, and 2.3 was reached, with a fifth of the requests. The second step saved bytes, but no requests and no time. The loop had 0.36 of each core, and the tunnel and stolen time 0.35.

## Memory

With the default cache and 4.5 GB of state, a worker's resident memory peaked at 2.1 to 2.6 GB during the bulk load, and over 1 GB stayed available.
Indexes and filters take about 10 bytes of heap per leg, which would be 150 MB for 30 GB. That size was not measured.

## Larger windows do not help the day

The peak made 2,000 requests a second of 11 kB. **Wrong guess:** that windows of 56 KiB would save three quarters of them. A truck passes only 6.4 legs in the compressed day, and a move discards what was read ahead.
So most requests are a truck's first after a move. A model of the day's trucks, at 300 µs a request and 15 ns a byte:

| Million requests; core-seconds | No moves | A task stays 600 s | 300 s | 120 s |
| --- | --- | --- | --- | --- |
| No read-ahead | 2.5; 917 | 2.5; 917 | 2.5; 917 | 2.5; 917 |
| A first window of 3, as now | 0.8; 513 | 1.1; 555 | 1.3; 607 | 1.8; 807 |
| Of 7 | 0.4; 250 | 0.9; 495 | 1.2; 668 | 1.7; 1,009 |
| Of 27 | 0.4; 479 | 0.8; 1,007 | 1.2; 1,373 | 1.7; 2,082 |

A real day has 60 times the legs per stay, so its windows reach 15, and its runs become local. Its requests cannot be extrapolated from this one.

## Read-ahead that the cache cannot keep

At night on three VMs, a worker made 100 requests a second, one per leg change, and 500 to 800 for most of a minute at a time. A leg then lasts 20 minutes, and the successors of all trucks exceed the cache.
By the code, each sweep clears the access counts, so the next position looks like a leg's first read, and loads the evicted successors again, which causes the next sweep.
A successor is now loaded only if the predecessor was used lately, and `ReadAheadScore` stops the windows while a sample of them is evicted unused.
