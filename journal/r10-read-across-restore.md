# R10: `ebb consume` skipped records across a restore

**Found by** an independent test of leads. It skipped 20 of 30 records without an error.

**Cause.** It kept the old cluster's offsets, and a worker waits for an offset beyond its end.

**Fix.** A page names its cluster, and the commands send that id back. Another id gets 409. So does an offset beyond the end in a request without an id, once the coordinators confirm that the owner is not fenced.
A Kafka consumer that assigns its partitions itself sends nothing from the old cluster but its offsets. So a restore makes the offsets of new
records jump to the time in microseconds (`OffsetJump`), and a reader in the gap continues at the first new record. The time also separates two restores of one backup.
Rising leader epochs were rejected: librdkafka 2.0.2 and HTTP have none. So was `OFFSET_OUT_OF_RANGE`: by default a consumer then skips to the end.

**Remains.** After a change of the shard count, an old offset within the restored records is taken for a new one, since those are numbered from 0.

**Test.** `TopicReaderTest`, `RestoredClientsIT`, `ReshardingTimeTest`.

**Cost.** Lag is meaningless until a reader has passed the gap. A fetch from a restored cluster looks up its first chunk twice. Not measured.
