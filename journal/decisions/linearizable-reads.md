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

## Counters

Workers reported differences, so a move lost the last second, and an election everything. The proposal was to keep totals in the task's snapshot.
A replay from the changelog runs no user code, so that format would have needed them too. As entries of the store they need no format change.

The other replay that skips user code is that of parsed records. Logging inputs for each block in which a parser counts would have ended
compaction for any parser that counts its records. The first parsed batch carries the counts instead (`PrefixCounts`).
