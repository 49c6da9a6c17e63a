# The source skipped records after Kafka had truncated its log

**Found by** an independent test of the connectors. Kafka lost the end of a copied partition and reused the offsets. A restarted
source skipped the new records below its offset without an error. Before the refill it failed, also with `--allow-loss`.

**Cause.** Its position was only an offset.

**Fix.** The position also has the last record's offset, leader epoch and checksum (`SourcePosition`). After each seek or new
connection the source reads that record again, with the epoch, so that Kafka reports where the logs diverge. The epoch alone would miss
a broker that was restored from a copy of its disk, which repeats its epochs. The source then fails, and `--allow-loss` moves its offset back.
A count of those moves is part of the stored offset, so that the compare-and-set and resharding still see it rise.

**Not detected:** a truncation before the first run of this release, and one with repeated epochs that leaves no committed record at the last copied offset.

**Test.** `TruncatedKafkaIT`, with a real broker, and `PartitionCopierTest`.

**Cost.** Each new connection to Kafka makes the source fetch its current records again. Not measured.
