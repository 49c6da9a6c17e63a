# After an accepted divergence, the next restore numbered records below a consumer's position

**Found by** an independent test of the operator's tools. It restored a backup, accepted a divergence, and restored the backup again. A running consumer skipped 10 of 20 records, since its position was 144 days ahead.

**Cause.** A restore numbers records from the time in microseconds. An accepted divergence or loss rounded offsets up to a multiple of 2^44, which is up to 203 days of those.

**Fix.** Such a jump stops at the current time, if that is at least a second ahead of the offset. It needs no replay rule, since a checkpoint follows it before the task serves. It must read the partition's record counts, so it can wait for the store.

**Test.** `RecordCountTest`.

**Cost.** Like a restore, the jump assumes that a partition has averaged under a million records a second since the last one. Offsets that 0.4.0 has moved ahead stay ahead.
