# A rewind repeated records from before its time

**Found by** an independent test of the connectors. One worker heard of a rewind 0.8 s late, and its partitions, which had not reached the time, repeated what they had copied meanwhile: 899 of 19,164 records in six rewinds.

**Cause.** The preparation reads the positions while the previous revision's copiers still run. A partition that stayed got that offset with a higher truncation count, which a copier prefers to any stored position.

**Fix.** A partition that stays keeps its count, so its copier continues at whatever is stored. A rewind's mark now also follows the previous mark, since a rewind may move no partition at all.

**Rejected.** Storing the time's offset, and letting the copier take the smaller of it and its own. The copier would have to know whether the rewind had `--allow-loss`, and a later command can add that option for another purpose.

**Test.** `StartPlannerTest.rewindDoesNotReturnAPartitionThatStaysToItsEarlierOffset` and `ordersTheMarkOfARewindAfterOneThatMovedNoPartition`. The original case then had 17,679 records, each once.

**What it broke.** If `ebb recover` returned to metadata with an unfinished rewind, a partition that had stayed and had since passed the time moved back to it: nothing showed that the rewind had reached it.
The preparation now stores a mark with the rewind's truncation count for each partition that stays, before any copier of the new revision starts. `SourcePreparationTest.recoveredRewindMovesNoPartitionAgain` replaces the expected failure.
