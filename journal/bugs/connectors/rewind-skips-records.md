# A rewind made a source skip records

**Found by** an independent test of the connectors. After a rewind, an added partition lost its 50 backfilled records. In an independent trial of production use, a rewind to a future time skipped all new ones.

**Cause.** The rewind's time became the assignment's start time, by which partitions filter their first records. Nothing kept a rewind from moving forward.

**Fix.** A rewind sets only offsets, and ends the filter, also in stored assignments. It moves no partition forward without `--allow-loss`, and the command refuses a future time. A refusal in the preparation would have left the source failed, for one lagging partition.

**Test.** `StartPlannerTest`, `KafkaSourceTest.filtersNoRecordByTheTimeOfARewind`, `MainTest`.

**An incomplete first fix.** It still raised each partition to Kafka's oldest offset, and its test expected that. Another independent test thus hid 100 deleted records by a rewind, without `--allow-loss`.
Now only a source that has never started gets the oldest offset. Any other stays, and fails at the gap.
