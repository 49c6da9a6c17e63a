# A timestamp before 1970 was taken for a truncation

**Found by** an independent test of the connectors. The source failed after a move, or repeated a record with `--allow-loss`.

**Cause.** A batch that is passed on keeps such a timestamp, and a divided one got -1. The checksum of the last record includes it.

**Fix.** Both keep it, and the check also accepts the checksum that 0.4.0 stored. Removing the source's clamp alone would have made replays diverge, since `BatchEncoder` clamped the logged bytes too. The Kafka sink now keeps such a time in `ebb-timestamp`.

**Test.** `KafkaSourceTest.keepsTimestampsBefore1970AcrossRestarts`, `KafkaSinkWriterTest`.
