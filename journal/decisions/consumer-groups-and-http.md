# Consumer groups, HTTP ingress and retention

The designs were chosen by argument. Only the HTTP port's speed was measured.

## Where a group lives

| Option | Verdict |
|---|---|
| Offsets in the task of each output partition | It works without the coordinators, and retention is local. But one commit fans out to every worker, and fencing an old generation needs all of them. |
| Only offsets in Raft, members in memory | Workers come and go all day. Each move of a group would cause a rebalance, and with automatic commits, repeated records. |
| Generation and offsets in Raft, the protocol on a worker | Chosen. A move needs no rebalance. Without a quorum, members keep reading, but cannot commit or rebalance. |

Two workers can both believe that they coordinate a group. Every update is therefore a compare-and-set on a random
revision, with one update in flight. That also stops a delayed copy of an old commit from moving an offset back.

The Java consumer treats `COORDINATOR_LOAD_IN_PROGRESS` as fatal in some responses, so only commits use it.
No one error code refuses a transactional producer clearly: with `UNSUPPORTED_VERSION`, kcat retried until "Timed out
waiting for operation to finish". The code now depends on the request's version, which tells the clients apart.

## Retries over HTTP

A request spans partitions, and a retry may reach another node, so the server cannot keep Kafka's sequence per
partition. The request's number serves as the producer epoch instead, and each partition's sequence starts at 0
within it. The same body then gives the same batches anywhere, and the tasks need no new rule.

Producer names chosen by the client would be easier with curl. But a bounded producer table must tell a new producer
from an evicted one, which needs [ids that rise with time](producer-epochs.md).

`ebb produce` of 1.5 million lines (122 MB, keyed) took the HTTP process 3.1 to 3.3 s of CPU once warm. I expected the
parser per line to dominate, but JFR put half of the samples in Kafka's `MemoryRecordsBuilder`. With `BatchEncoder`
writing the records itself, three runs took 2.0 to 2.4 s, and 5 s of wall time each. The runs were not alternated, and
the shared machine's load average fell from about 55 to 30 between them, so a part of the gain may be noise.

## Retention

Logging each deletion would make it a part of the replay, for nothing: user code cannot see output chunks, and their
numbers do not change. Age counts from the block's time. By record timestamps, as in Kafka, a backfill of old events
would be deleted as it is written.

## Connectors

A source that commits its offsets to Kafka repeats records after a crash, so the receiving task stores the offset. It
is the fingerprint of the source's last batch in the producer table, where sources are never evicted. An append first
reads the position, and then writes under its sequence number, which makes it a compare-and-set. That costs a second
round trip per batch, and saves a second table.

A sink cannot use `sendOffsetsToTransaction`: those offsets must name partitions of the Kafka cluster, and they expire.
