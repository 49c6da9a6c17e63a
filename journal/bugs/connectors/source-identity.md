# A source copied its topic again when the topic's id changed

**Found by** independent trials. After an upstream Ebb cluster's restore, a downstream source counted 2,000 of 1,000 records, and its windows waited for the old source. After an upgrade from Kafka 2.7 to 2.8, a source copied its 100 records again.

**Cause.** The topic's id named the stored positions. Another id was thus a new source, without a word, and the id of zeros counted as an id.

| Other forms, found by reading | Effect |
| --- | --- |
| A rollback of the brokers, or a mix of versions | A failure, and then duplicates |
| A mirror or a restore at another address, or after `ebb connect remove` | Duplicates |
| Two clusters without ids, with topics of one name | They shared their positions. |
| Two topics without ids into one input | They shared the marks of `--start-time` and of rewinds, so one's start time skipped the other's records. |

**Fix.** A source has an id of its own, and a `TopicIdentity` of cluster id and topic id, each of which may be unknown. A running source adds an id when it learns it. `SourceResolver` compares a topic with every source of that name in the input:
by ids, then by the last copied records, whose checksums the positions already had. Without a proof it refuses, and `--allow-duplicates` starts where nothing is skipped. A removed source stays in the catalog, unlisted.

| Rejected | Reason |
| --- | --- |
| Keeping an upstream's topic ids across a restore | [Clients need new ones](../backup/topic-ids.md), and it would fix no mirror. |
| Resuming at the group's offsets without the option | They are up to 5 s old, and older in an older backup. Nothing shows that they are exact. |
| Trusting the group in the same Kafka cluster, or a `--kafka-group` | A commit can reach a topic that was just created again, and another cluster may have written a custom group. Both would skip records. |
| A refusal for every second cluster with a known topic name | Merging regional clusters is a documented use. Connectors that run side by side are taken for that, unless the group shows a copy. |
| The identities as marks in the input's tasks | A mark holds 64 bits. The catalog can forget a source only by `ebb recover`, and the resolver also asks the tasks for the two ids that such a source can have. |

**Skips.** With `--allow-loss`, records that retention had deleted were skipped without a log line, by sources and sinks. All skips are now logged and counted. An added partition starts at offset 0 for that, and its copier skips.

**Test.** `SourcePreparationTest`, `KafkaSourceTest`, and `TruncatedKafkaIT` with a real broker.

**Limit.** A mirror with other offsets and without the group, at a new address, passes for a second cluster while the old connector is not stopped.
