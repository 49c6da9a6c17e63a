# librdkafka's batch `consume()` missed records in rebalances

An independent test of the clients suspected a loss. It is the client's, and no server takes part in it.

A Python producer wrote 16,000 to 17,400 records to 6 partitions in 40 s, while a second member joined and left each group six times.
The table has the records that no member received, in one run each.

| Consumer | Apache Kafka 4.4 | The second release | This release |
| --- | --- | --- | --- |
| librdkafka 2.0.2, `consume(500, 0.5)` | 942 | 998 | 1,184 |
| The same, cooperative | 1,234 | 1,516 | 1,456 |
| The same, with `enable.auto.offset.store=false` and `store_offsets()` | 0 | 0 | 0 |
| librdkafka 2.0.2, `poll()` | 0 | 0 | 0 |
| librdkafka 2.3.0, all four | 0 | 0 | 0 |

So that version stores, and then commits, the offsets of gathered records that a rebalance keeps from the application.
