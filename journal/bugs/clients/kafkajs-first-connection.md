# A KafkaJS `sendBatch()` failed without a reconnect

- **Found by** an independent test of [the comparison with recent requests](kafkajs-send-batch.md), which caused it. No release had it.
- **Symptom.** After one `send()`, a `sendBatch()` that equalled an earlier one failed with "outcome unknown" on a healthy cluster.
- **Cause.** `KafkaJsRepeats` compared the connection id with the session ids that a partition lists, which `Ingress` derives from it. Every listed batch thus looked like another connection's. The test's fixture kept the ids equal.
- **Fix.** A connection is a reconnect if the partition lists more batches than it has sent before. The fixture changes the id too.
- **Test.** `KafkaJsRepeatsTest.storesEqualCallsAfterASingleBatchOnTheFirstConnection`, and the program on real processes.
- **Cost.** One counter for each KafkaJS connection and partition.
