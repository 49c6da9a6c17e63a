# Safe defaults

Every warning and limit in the docs and `--help` was read for a default that gives a wrong result, loses data or admits
someone. No rejected option below was built.

## Changed keys in a deploy

Eight synthetic records missed a change in an earlier stage, and one that affects only some values. Both split a key's state.

| Option | Assessment |
|---|---|
| Compare the selectors' bytecode | Sound only with all code that the key depends on, which is most of the jar. Nearly every deploy would need the flag, so operators would always give it. |
| Run both versions on every record from then on | Sound, but doubles the cost, and finds the change after the switch. |
| Run both versions on real records before the switch | Chosen. It compares the keys per input record and link. |

Equal sets of keys would be too strict, since a changed filter is an ordinary deploy. So a mismatch needs a key that only the
old version gives, and one that only the new version gives. `DeployTest` has a change to 2% of the keys. The check remains a
sample. It has its own flag, because `--allow-loss` for a removed stage would also accept a key change that nobody has seen.

One run of `bin/ebb bench fleet --workers 3 --trucks 10000 --rate 50000 --warm-up 20s --duration 50s --fault 0:deploy` on four
CPUs took 17 s to deploy. Its worst window had a p99 of 151 ms, against 135 to 141 ms after the deploy, and every answer was correct.

## Other changes

| Default | Consequence | Now |
|---|---|---|
| A worker accepted any store that had the jar, such as the old one after a restore. A new cluster accepted a backup. | It deleted the other's runs. | Both are refused. |
| Any local user could deploy on loopback, and read `--data`. | Code ran as the node's user. | Admin requests need a socket of that user or root, by `/proc/net/tcp`. New directories have mode 700. |
| The sink's id has the cluster's id. | After a restore it copied everything again. | It resumes at its group's restored offsets, if their metadata matches its progress in Kafka, and otherwise refuses. Keeping the id was rejected: its offsets are wrong after a change of the shard count, or beyond the cut. |
| Both connectors took offset 0 for "the oldest record". | They skipped what retention deleted from a partition of which they had copied nothing. | They store their first offsets. |
| The sink listed partitions once. | It missed those that a deploy added to `dead-letters`. | It follows the metadata. |
| A group protected only partitions with a committed offset. | Retention deleted unread records. | A subscribed group protects the whole topic. |
| A map's key type could change, if a call created the descriptor. | Its entries were hidden. | The call throws. |
| `ebb state get` printed default values. | An unknown key seemed to exist. | It prints `null`. |
| A version that no longer loaded ended every node. | No deploy was possible. | Nodes wait, and a repaired jar replays its blocks. Replaying under a waiver was rejected: logged blocks hold parsed records, which need the same schemas. |

## Left as they are

| Caveat | Why |
|---|---|
| `acks=0` stores nothing. | No client defaults to it, and the protocol has no response for an error. |
| Other local users reach the Kafka and internal ports without credentials. | Reading the socket table for each connection would block an event loop. Credentials close both. |
| KafkaJS can lose records in a send to several partitions. | The server cannot see it. |
| Non-idempotent producers, HTTP requests without a producer, other addresses than loopback without credentials, cross-site requests | They were already refused. The dashboard sets no HTML from data, and has a content security policy. |
| Formats | Segments, log records, runs, hot-entry files, manifests, deployments, Raft entries and snapshots, backups and each protocol already had a version. A `Layout` is stored only inside those. |
