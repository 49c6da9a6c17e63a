# After a restore, a sink skipped the rows that an older database lacked

**Found by** an independent test of the connectors. With `--allow-duplicates`, 100 of 400 rows never arrived.

**Cause.** Any sum of offsets other than the backup's counted as a target that is ahead.

**Fix.** Without resharding the offsets are still comparable, so each partition resumes at the lower one. After resharding, a lower sum restarts at the oldest record.

**Test.** `SinkPreparationTest`.

**Limit.** After resharding only the sums remain. A target that is ahead in sum and behind in one partition passes for being ahead. That needs a copy of the database from within the second in which the group's offsets were committed.
