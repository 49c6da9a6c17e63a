# A sink's position in a backup, and rejected records

**Problem.** Kafka holds a sink's true position, but a restore renumbers offsets, and translates only those of consumer groups. The sink
committed to its group once a second. After a busy sink was stopped, a restored cluster repeated 5,943 of 150,000 records.

| Option | Verdict |
|---|---|
| Commit at shutdown | It does not cover a kill. Not built. |
| Commit after each transaction | A kill between the two commits remains. Not built. |
| Store each record's old offset in the restore | The copied records are no prefix of a new partition, so the sink would keep a set across restarts. Not built. |
| Store both ends of each transaction in the group before it commits | Chosen. The restore translates both, and the sink picks the one that Kafka has. |

That costs one Raft commit per transaction, during the producer's sends. Latency from an input of Ebb to a committed record in Kafka was as follows. The two sinks ran in turn against
one cluster, at 1,000 records/s, on four CPUs of a shared virtual machine.

| Sink | p50 / p99 of three runs, ms |
|---|---|
| 7cd95514 | 83 / 145, 79 / 134, 66 / 121 |
| With the commit | 79 / 134, 75 / 130, 74 / 130 |

A sum identifies committed offsets, since none exceeds the true one. Pending offsets can, so they have a hash.

A busy sink was then killed, and its cluster restored with another shard count. Nine of ten runs copied all 150,000 records once. The other had only 88,954, all distinct, when its
15 s ended. It was not examined in time, but an open transaction explains it: in two runs that left one on purpose, the successor was stalled at first, and then exact.
It waits for Kafka to abort that transaction. Fencing the predecessor would be faster, but would also end the sink of a cluster that still runs.

## Rejected records

A record of 1.5 MB blocked each run for 60 s. The sink now checks its sends before the commit, and a run ended after 3 s. A broker rejects whole
batches, so the sink bisects the transaction. The first version looked only at the first failed send, which was wrong: Kafka gives the valid records of a rejected batch
an unspecific exception. A refused timestamp thus ended the sink.

## A source's start time

Refusing `--start-time` in every later run would break supervisors, which repeat the command line. So the first run stores its time, and only another time is refused.
