# Ebb's assumptions about clients, Ratis, S3 and Kubernetes

Sources: the source jars of kafka-clients 4.4.0 and ratis-server 3.2.1, librdkafka at a0b50d36e, the AWS SDK's
`ProcessCredentialsProvider` and the ListObjectsV2 reference. The other S3 and Kubernetes rows rest on tests against a mock,
SeaweedFS, MinIO and kube-apiserver, or on reading Ebb's code alone. Nothing ran on AWS, and no pod has run.

## Mismatches

| Part | What it does | Effect in Ebb | Fix |
|---|---|---|---|
| Java producer, `handleFailedBatch` | After its last retry it keeps the epoch, unless the error is `OUT_OF_ORDER_SEQUENCE_NUMBER`. | With a finite `retries`, one period of backpressure failed all later batches of that partition. | The sixth attempt in a row after a gap fails permanently. Five can be in flight behind a batch that is still being retried. Kafka's own error was rejected, since [it makes clients renumber](kafka-gateway.md). |
| Kafka transactions | Markers take offsets after the last record. | Once retention had deleted them, `ebb connect source` could not restart, though it had lost nothing. | It stores the consumer's position too. |
| Java consumer | It is assigned a topic by name. | For 30 s, a recreated topic's records could be stored under the old topic's id, and later again. | The id is checked after each poll. |
| Ratis, `RaftLogBase` | It refuses an entry over the appender's buffer, 2 MiB. | Only group changes counted towards an entry's size, and a first deployment had no limit. The leader would retry such an entry for good. | All commands count, and every deployment has at most 1 MiB. |
| S3 listings | Status 200 may have invalid XML. The SDK returns an empty listing for an empty or foreign body. | An occupied store could pass as empty. | The last page must say that it is not truncated. |
| S3 console | A directory is an empty object whose key ends in a slash. | A backup refused such a destination. | Listings omit them. |
| S3 session credentials | They expire, and variables cannot change. | Checkpoints would stop until a restart. | `--s3-credentials-command`. The SDK's default chain was rejected, as it probes the instance metadata service. |
| S3 outage at a node's start | | The node exits with code 2, after which the systemd unit did not restart it. | It does. |
| Kubernetes scheduler | `ScheduleAnyway` may put several pods on a machine, each with its own host name. | All three copies of a log could share a disk. | The machine is the pod's zone. |
| `emptyDir` | It is deleted with its pod. | Deleting all pods lost the acknowledged events since the last checkpoints. | A claim per worker, deleted at its release. |
| Pod host names | They are one DNS label. | A template name with a dot would fail at each start. | It is refused at once. |

This review missed that Ratis does not sync a snapshot that it installs. A power loss in the fault tests found that.

## Agreements

| Part | Compared |
|---|---|
| Sequences | librdkafka wraps at 2^31, as `ProducerPosition` does, and has at most five requests per partition in flight. |
| Implicit acknowledgements | librdkafka takes a batch's success for that of all earlier ones. Ebb admits no batch after a gap. |
| Errors | Both clients retry `NOT_ENOUGH_REPLICAS` and `NOT_LEADER_OR_FOLLOWER` in the same epoch. Java splits a batch only on `MESSAGE_TOO_LARGE`. |
| Leader epochs | Both consumers skip validation if `OffsetForLeaderEpoch` is not advertised. |
| A current librdkafka | `ClientsIT` and `SecurityIT` passed once with kcat on librdkafka 2.14.1. |
| Ratis retries | Each proposal has a new call id, so nothing rests on the retry cache. Commands are idempotent. Ebb uses neither Ratis's reads nor its membership changes. |
| S3 | Listings are paged, 503 SlowDown is retried, and an `Error` body or truncated XML with status 200 fails. Runs have about 256 MiB at most, far below the 5 GB of one PUT. Deletes name one key. A range's length is checked. |
| Kubernetes | The token is read for each request. A 409 leads to a check of the existing object. The leader deletes pods by name, so no scale subresource or deletion order applies. The grace period exceeds the drain timeout. |

## Known and left

- At epoch 32,767 the Java producer takes a new id and renumbers its batches in flight, which no broker can deduplicate.
  librdkafka wraps to 0, and is refused. Either takes that many failed batches of one producer.
- librdkafka marks a message as not persisted after `NOT_LEADER_OR_FOLLOWER`, which Ebb also sends for a batch that a
  migrating task has stored. Treat each delivery timeout as an unknown outcome, whatever `rd_kafka_message_status` says.
