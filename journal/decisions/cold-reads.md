# Cold reads and background work

## Problem

At the peak, each of 13 workers misses about 300 blocks a second, most of them remote after a move. Each batch of 256 records waited for
its own reads. Workers also downloaded every file of every task, and lost it at the next move.

## Overlapping reads

| Option | Judgment |
| --- | --- |
| Run each input without effect at its admission | Keys are known only after the user's parsing, so this doubles the execution time. Not built. |
| Let earlier stages run ahead of a waiting one | Changes how timers and outputs interleave, and so every replay. Not built. |
| Guess the next blob from its number | Helps only one access pattern. Not built. |
| Larger batches while a task keeps waiting | Built. It had been rejected because batch bounds may depend only on the log, but the log can hold the size. |

A task still waits once per block. So the fleet pipeline keeps its `preload` hint. Larger batches were not measured by themselves.

### When large batches pay

Batches were large from half a wait per block on. Bursts of single trucks outrun the `preload` hint about that often, so a moved task kept large batches until its files were local, although each read took about a millisecond.
Its prefetched lines had left the CPU's cache before their use, and each miss ran thousands of records twice. This had been taken for the cost of a new JVM, but a warm survivor of a failover had it too.

Batches are now large while the reads, one after another, would take over a quarter of the time. At 20 ms a read, that is the former threshold.
The table has profiler samples of a restarted worker, 10 to 30 s after its first task, per sample in the fleet's parsing. Each figure is one run of three one-core workers at 360,000 positions/s, with a directory store, on a busy host.

| Large batches | Reads of legs | Records that ran twice | The whole loop |
| --- | --- | --- | --- |
| By the count of waits | 3.6; 2.1 | 1.6; 0.7 | 14.8; 13.0 |
| By their time | 1.3; 1.4 | 0.2; 0.1 | 13.0; 11.9 |
| A worker whose tasks had not moved | 0.9 | 0 | |

The host stole up to 40% of those CPUs, so the runs say nothing about latency. Both with the new rule had later alerts than the first with the old one, and less late ones than the second.

Not built: prefetching a large batch in windows, which would make it cheaper where it is needed.

## The cost of a read

| Change | Before | After | Method |
| --- | --- | --- | --- |
| S3 reads on the event loop, not on a thread each | 69 µs | 35 µs | The JVM's CPU time per 4 KiB, in bursts of 16 from nginx on loopback, on one CPU, after 70,000 reads. The first 4,800 took 225 and 275 µs. |
| No readahead | 8.9 and 10.2 KB | 6.7 KB | Device bytes per random block of a partly cached file, with the same system calls from a script |

On one-core VMs, four saturated workers made 6,900 GETs a second before and 10,300 after. A remote read thus still costs about 0.4 ms
there, mostly outside the JVM.

## A scan of all legs

120,000 trucks with 36 legs (8.8 GB), 24 shards, an even placement, and six store machines. About 30 s after a scale-in from 12 one-core VMs to 4,
`--scan-percent 100 --rate-points 0:50000,1:400000,21:400000` began. One run each.

| Build | Last alert after |
| --- | --- |
| 0.1.0 | 267 s |
| Larger batches, reads on the loop, downloads with spare CPU time only | 160 s |
| Also unpaced downloads while reads saturate the worker | Over 139 s; its end was not recorded |

The goal was five times as fast, and 1.7 was reached. **Wrong guess:** that downloading at once would close the gap. The one worker that was
sampled in the last run had its files, and spent 47% of its time in the kernel at 13,000 context switches a second, reading 11 MB/s from disk.

## The full state

One run with 59 GB, the planner's placement at fixed counts, and no `preload` hint. It was stopped before its answers were checked.

| Phase | Alert p99 per 5 s |
| --- | --- |
| The first position of every truck after the bulk load, on 13 workers | Up to 27 s, for 45 s |
| 150,000 positions/s on 13 workers | 243 to 344 ms |
| The scale-in to 4, with one worker at 99% and the others at about 38% | Up to 3.7 s |
| 150,000/s on 4 | 319 to 357 ms |
| The ramp to 2,000,000/s on 13 | Saturated from about 1,000,000/s |

In the overload, records waited 30 to 80 ms for reads and about a second in queues. On one saturated worker, lookups in runs were 1.5% of the JVM's samples,
uploads 5%, and flushes and merges 4%.

## Downloads for merges

A run that stays remote is never merged, so at first every merge could ask for its inputs. After a bulk load that is nearly all state, in runs
of 8 to 64 MB, and a worker then merged and uploaded at 50 MB/s. Now only small runs and garbage are worth a download. A task may therefore keep
a hundred runs, so large entries get larger filters, garbage estimates are cached, and inherited runs make no merge urgent. These were not measured.

## One scheduler

The budget is the share that background work used in the last second, plus half of the distance to 75% load. That corrects the cost estimates
for the machine. A first version fell by the whole distance and rose by half, and oscillated in its test when steps cost three times their estimates.
