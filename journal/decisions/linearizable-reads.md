# Linearizable reads, and counters as state

**Problem.** A replaced worker answered state queries and `ListOffsets` with earlier values. For that reason no worker dared to refuse an offset beyond
the end: the fetch waited, and a consumer with `earliest` then got 50 of 150 new records and no error.

| Option | Verdict |
| --- | --- |
| A lease from the leader | Rests on clocks, and ends reads while the coordinators are down. |
| `probeLog` for each read, the first proposal | Three fsyncs per read. It also misses migrations: the source's log stays open while its frozen task still answers. |
| The next group commit | Waits for a tick, and completes without any entry on an idle worker. That was the stale read. |
| **One entry in flight, shared by all waiting reads, for running tasks only** | Chosen. |

State can be ahead of the log. Committing the whole worker for each batch of reads would break its waves, so the entry holds only the tasks that were
read and may have begun an unlogged block. State can also be behind: a forwarded record is acknowledged once it is logged. So a query first waits
for the logged blocks, and fails retriably on a task that is over 3 s behind. Fetches of records are not confirmed, since each idle poll would cost an entry.

## Speed

A query took 100 ms, since it waited for a tick, and it parsed the stage's bytecode. The shared entry removed the wait, and the descriptors are now kept for a second.
`wrk` read random trucks through `ebb local`, with three workers and 20,000 events/s. All of it shared four CPUs of a busy host. These are two runs, of which the second writes a small response with one call.

| Connections | Median | Keys per second |
| --- | --- | --- |
| 1 | 3.4 ms; 4.5 ms | 228; 189 |
| 64 | 12 ms; 16 ms | 4,588; 3,500 |
| 256 | 51 ms; 40 ms | 4,521; 5,881 |
| 8, with 100 keys each | 31 ms; 33 ms | 25,500; 23,700 |

Single keys miss the target of 10,000 a second, and the single write shows no gain. The build before the cache was not timed. Several keys need no new message: the client sends one per key, and the barrier batches them.

## Counters

Workers reported differences, so a move lost the last second, and an election everything. The proposal was to keep totals in the task's snapshot.
A replay from the changelog runs no user code, so that format would have needed them too. As entries of the store they need no format change.

The other replay that skips user code is that of parsed records. Logging inputs for each block in which a parser counts would have ended
compaction for any parser that counts its records. The first parsed batch carries the counts instead (`PrefixCounts`).
