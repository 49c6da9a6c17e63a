# After `ebb recover`, a Kafka sink's earlier writer committed duplicates

**Found by** an independent test of the operator's tools. A cut-off worker's transaction committed after the sink had started again: 647 records for 600.

**Cause.** Only the sink's group named the writers to fence, and a recovery returns it to its snapshot.

**Fix.** A writer commits its transactional id to `ebb-sink-offsets` before its first claim, under a key that earlier releases ignore. Each preparation fences and removes all listed ids.
`ListTransactions` would need no list, but needs Kafka 3.0, and returns all ids of the Kafka cluster.

**Cost.** One transaction per writer, and one more read of the topic per start.

**Test.** `KafkaConnectorsIT`.

**Limit.** A plugin that only fences has no such list. One that compares its offsets, as the JDBC sink does, is safe.
