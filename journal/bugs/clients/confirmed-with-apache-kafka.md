# The clients' faults occur with Apache Kafka too

The README listed four faults of clients as Ebb's known issues. Three had only been argued from the clients' source. Each ran once against one Apache Kafka 4.4 broker, with no Ebb involved.

| Client | Steps | Result |
| --- | --- | --- |
| KafkaJS 2.2.4 | A proxy drops the responses to a stored `send()` until it fails. The producer then sends an equal record. | It is acknowledged, and the topic has one such record. |
| KafkaJS 2.2.4 | 60 idempotent producers make ten concurrent `sendBatch()` calls to two topics for 60 s. A proxy closes 80% of the connections every 0.6 s. | Of 113,669 acknowledged calls, one topic has 301 more than once, and lacks 302. |
| librdkafka 2.0.2 | A consumer with `assign()` reads four partitions. The topic is created again with two. | `close()` had not returned when the process was ended, 70 s after its start. With four partitions again, it returns. |

The fourth, the batch `consume()`, was [measured earlier](librdkafka-batch-consume.md). All four are now limits in the guarantees. Ebb's [own run](kafkajs-send-batch.md) of the second
had no repeated or absent record, at the price of 94 calls with "outcome unknown".
