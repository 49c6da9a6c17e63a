# A Kafka sink could not start again on a broker with a low `transaction.max.timeout.ms`

**Found by** an independent test of the fix in [recovery-forgets-sink-writer.md](recovery-forgets-sink-writer.md). With a maximum of 20 s, the second start failed with "cannot fence the sink's earlier writers".

**Cause.** `Admin.fenceProducers` sends its own timeout, by default `request.timeout.ms`, as the transaction timeout.

**Fix.** The call gets the sink's `transaction.timeout.ms`, which the broker accepts from its writers. A producer for each id would also work, but would fence a long list one by one.

**Test.** `KafkaConnectorsIT`.
