# Thousands of recoveries filled the heap

**Found by** an independent test of limits. With 4,000 shards and a window, one killed worker started a crash loop of all workers.

**Cause.** With thousands of tasks each reads nearly the whole log, since small records share parts. Four things then grew with the count of recoveries:

- A prefetch was charged to its budget only once it had arrived, so all recoveries started one.
- A producer's batch in a decoded block kept its whole shared part reachable.
- Nothing bounded the decoded blocks that waited for their replay.
- `LogReader` kept its last future, and so its last 512 KiB.

**Fix.** A prefetch reserves its size, a small record is copied, `RecoveryReads` pauses the connections at 64 MiB of unreplayed records, and the reader drops its future.

The last was the largest, and reading the code did not find it. With the other three fixed, a histogram still showed 1 GB of byte arrays; with all four, 51 MB.

**Left.** Each task still reads the log by itself. 3,250 tasks took about 30 s to recover on a busy machine.

**Test.** Three in `LogReaderTest`, and `LogPartsTest.decodedRecordDoesNotRetainItsSharedPart`.
