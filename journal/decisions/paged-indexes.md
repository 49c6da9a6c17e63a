# Paged indexes, and state beyond the memory and the disk

## Problem

At `7cd95514`, every run's filter and index were on the heap, and a worker died at 315 million entries. From 1 to 100 million uniform keys,
the CPU time per record rose eightfold. Evicted runs were never merged, so 2.5 GB of live state on two full disks grew to 7 GB in 160 s.

All figures here are single runs on a shared AMD EPYC VM with a load average of 40 to 90. The page cache was not limited, so no read waited for a device.

## Indexes and filters

| Option | Verdict |
| --- | --- |
| Map the files | A page fault would block the loop, and remote runs have no file. Not built. |
| A format with a stored top-level index | A run would open without its index being read. Released runs would need a second path, and each first lookup after a failover a further request. Not built. |
| Page the filters on demand | With uniform keys, a missing part costs one read, just like the block that it might save. Not built. |
| Fold the filters to fit | All runs would get worse together, and only a reload could undo it. Not built. |
| **Summarize the stored index at its opening. Page the index on demand, and keep whole filters by their lookups per byte** | Chosen. It works on all three versions of the format. |

Index pages stay on the heap within a fixed budget, because merges, uploads and feeds read them from other threads, and the collector then settles their lifetime.
Filters are eight times as large, so they are in the cache's memory.

A missing filter answers "maybe". That is safe for lookups and tombstones, but the garbage estimate would see everything as superseded, and merge forever. It waits for the filter instead.

A run holds at most 2.8 million entries, so writing or opening one needs a few megabytes. A large merge then has many outputs. Version 3 stores the first hash,
so a lookup skips all but one of them without a filter.

`LargeStateBenchmark DIRECTORY 1000000000 1 1280 0 0 180`, with a worker's JVM options, at about commit `0534efc6`:

| Entries | Live heap | Filters in memory, of all | Index pages | CPU time |
| --- | --- | --- | --- | --- |
| 293 million | 277 MB | 497 of 497 MB | 53 MB | 1.4 µs per insert without a read |
| 658 million | 260 MB | 497 of 1,120 MB | 122 MB | 1.8 µs |
| 1 billion, 10 GB | 211 to 232 MB | 501 of 1,712 MB | 188 MB | 22 to 29 µs per checked update |

During the load, the heap includes the sorts of flushes. The resident memory peaked at 4.1 GB, of which the benchmark's expected values take 1.0 GB.
The index pages just fitted, so only the tests have evicted any. On a 4 GiB machine, most of the block reads of uniform updates would go to the device.

## The cost of a miss

One worker on one core, 12 shards, a 1,280 MiB cache, and a checked counter for each of 50 million uniform keys: one worker's share of the original case.

| Change | Effect |
| --- | --- |
| Blocks of at most 64 entries, and a faster search of a block | Not measured by itself. The search is now 3% of the profile. |
| Loading the filter words of a batch's misses together | 4 to 16% more records, switched on and off every 50 ms in one run |
| Loading a swept page's index slots together | The sweep fell from 28% of one profile to under 3% of another, at a different size. |
| Ending a merge's pacing once lookups have cost as much as the merge | See below. |

**Wrong guess:** that a merge could judge this by its own task's lookups. It held one of the two permits for a minute, while ten other tasks gained runs,
and the cost per record rose from 4.4 to 10.7 µs within 100 s. With the lookups of the whole worker, the sampled tasks fell from up to 37 runs to 7 to 15.
The cost was then 5.6 to 10 µs, with no trend. Its mean was no lower, since it included the merges that the first run had put off.

With half a million keys, a record took 1.3 to 1.5 µs on a worker that was 62% busy. So the ratio is about 5, and the target of 3 is missed.
The original 8 was measured on two workers, with replication in both of its figures, so the two ratios are not strictly comparable.
The system call alone takes a quarter of the time, at about 2 µs, mostly in cache misses of the kernel's page cache. Only a denser cache, or batched reads, would remove that.

## Garbage beyond the disk

A download for a merge cannot succeed on a full disk. The merge now reads the object store, and uploads and evicts its output as it goes.
With room on the disk, runs are still downloaded first, since that also serves reads.

`LargeStateBenchmark DIRECTORY 1250000 1000 256 600 30000 150`: 1.27 GB on a disk for 0.63 GB, and up to 28,000 updates/s.

| Version | Largest stored size |
| --- | --- |
| Merges start at a third of garbage, and are unpaced once the store has grown by a sixteenth since their start | 3.9 GB, and growing. The wait for a permit was not counted. |
| Unpaced from 1.6 times the live size | 2.65 GB, and then 1.7 to 2.1. The first uploads probably starved at low priority. |
| **Also uploads at normal priority** | 2.06 GB, for about 2.3 uploaded bytes per written byte |

The reported live size was 4 to 8% too high here, since it counts dirty entries and their stored versions. With a billion small entries, false positives made it up to 8% too low.

## Small entries beside large ones

A miss costs one read whatever the entry's size, so pages of small entries now take part in every 16th sweep. An earlier prototype of that, without the limit of half the cache,
made overwrites of 1 kB values 1.14 times as fast. This version was not timed.

## The fleet

`bench fleet --trucks 16000 --legs 6 --memory 48m --workers 3 --shards 12 --rate 100000`, with 15 timed seconds, and only these changes between the builds. All answers were correct.

| Build, in the order of the runs | Events per CPU-second | Alert p99 | The generator's CPU-seconds |
| --- | --- | --- | --- |
| After | 77,700 | 249 ms | 8.6 |
| Before | 91,500 | 164 ms | 6.7 |
| Before | 72,000 | 291 ms | 8.5 |
| After | 75,100 | 253 ms | 7.7 |

The generator did the same work each time, so the machine varied by more than the builds differ. These runs cannot rule out a loss of 10%.

## Left

- Opening a task reads all its indexes: 1.9 GB for a billion entries (calculated).
- An offline store, as in a restore, holds the indexes of one shard on the heap.
- A tombstone stays while an older run's filter is not in memory, until a merge includes that run.
