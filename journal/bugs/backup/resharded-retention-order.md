# After `restore --shards`, retention did not delete by age

**Found by** an independent test of upgrades and restores.

**Cause.** A new partition had all records of one old partition, and then those of the next. Retention deletes from the start, and a chunk has the latest time so far.
So `--retention` deleted no record too early, but kept some for up to twice as long. `--retention-size` would delete the first old partition's newest records before the last one's oldest.

**Fix.** `RecordMerger` merges the old partitions by the time of writing, and a restored chunk spans at most 1 s.
The records that more groups have read still come first, since no group may skip one. An older record behind them expires with them.

**Test.** `ReshardingRetentionTest`.

**Cost.** Each output record passes through one more temporary file.
