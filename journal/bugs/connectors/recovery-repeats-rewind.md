# `ebb recover` repeated a finished rewind

**Found by** an independent test of the operator's tools. 100 records and one rewind gave 300 outputs.

**Cause.** Only the metadata said that a rewind was done, and each preparation ordered it after the tasks' present positions.

**Fix.** A rewind has an id, from feature level 5 on. Its first preparation stores that in the input topic, with the truncation count that it gives all partitions. A later one reuses the count, and so moves only
the partitions that lack it. An id from the time and the previous assignment would need no format, but would ignore an operator who repeats the rewind on purpose.

**Test.** `SourcePreparationTest.recoveredRewindMovesNoPartitionAgain`.

**Later.** The first version stored only the latest id, so a snapshot from before two finished rewinds repeated the first. Each rewind now has a mark of its own.
