# A sink's `batch.size` ended the workers

**Found by** an independent test of the connectors. A user with only `consume` started a Kafka sink with a batch of 1.3 GB.

**Cause.** The producer allocates each batch whole on the worker's heap, and any size was accepted.

**Fix.** `KafkaClients` lowers `batch.size` to 1 MiB and `buffer.memory` to its default of 32 MiB, for every user. A refusal would stop stored sinks that have harmless large values.

**Test.** `KafkaClientsTest`.

**Limit.** The bound is per sink, and a cluster can have 200.
