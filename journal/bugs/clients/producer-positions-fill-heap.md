# The positions of short-lived producers filled the heap

**Found by** an independent test of limits. 6,000 jobs, each with a producer that wrote to 256 partitions, ended the workers. The positions were in the checkpoints, so recoveries failed too.

**Cause.** Each task kept 10,000 positions of about 550 bytes in memory and in its snapshots.

**Fix.** A worker's tasks share 32,768, and archive the others in their stores. A verdict does not depend on where a position is, so the share is not logged. Three rules keep a smaller table from weakening anything:

- A position whose archived part a replay could not read stays in memory until it can. Archiving it would replace that part by a timestamp.
- A producer has one entry in the trim queue, however often it is archived. Otherwise active producers beyond the share would add an entry with each batch, and each stays for 30 days.
- A partition trims positions only once it has had about 10,000 producers. The 30 days now count from a position's archiving.

**Cost.** A batch of an archived producer costs a read and a write of the store. After a move, that read may miss, and the client then retries the batch once.

**Test.** `ProducerHistoryTest` compares the verdicts of a table of two producers with those of a full one. `RetainedMemoryTest.boundsPositionsOfProducers` checks the heap.
