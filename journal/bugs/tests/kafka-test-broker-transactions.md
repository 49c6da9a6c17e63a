# `KafkaConnectorsIT` failed now and then between its producer and Apache Kafka

**Found by** CI, twice. In the second failure the test's own producer got a fatal `InvalidTxnStateException` for a Produce request to the broker. Ebb takes no part in that exchange.

**Cause.** Probably a race in the broker between the marker of one transaction and the verification of the next, which the test starts at once. It was not reproduced.

**Fix.** The test's producer waits until its previous transaction is complete. Its records and the assertions are unchanged.

**Failed attempt.** Transaction version 1 without verification would also avoid the race, but an independent review noted that the sink would then not be tested against Kafka 4's defaults.

**Cost.** None in the product: only the test changed.
