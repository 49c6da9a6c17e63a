# After a restore, a sink skipped the rows that an older database lacked

**Found by** an independent test of the connectors. With `--allow-duplicates`, 100 of 400 rows never arrived.

**Cause.** Any sum of offsets other than the backup's counted as a target that is ahead.

**Fix.** Without resharding the offsets are still comparable, so each partition resumes at the lower one. After resharding, a target that is behind in any partition restarts at the oldest record.

**Test.** `SinkPreparationTest`.

**An incomplete first fix** kept only the sum through a resharding. A database from within the second of the group's commit can be ahead in sum and behind in one partition, and lost that partition's rows. With an equal sum, that needed no option.
`RestoredPosition` now spreads the old offsets over the metadata of the new ones.

**Cost.** Without that list, any other sum restarts at the oldest record. That applies to a resharding by 0.4.0, and to one that divides the partitions by several hundred.
