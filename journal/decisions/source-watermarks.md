# Watermarks of Kafka sources, and wrong clocks

A backlog of 800,000 ordered records in 48 Kafka partitions, read into 16 shards, made 325,000 late: three partitions
shared one maximum, and a consumer reads them one after another. Stopping the connector made 20,000 late, because its
partitions turned idle. The options below were compared by what they get wrong. None was timed.

## When may a window pass a Kafka partition without records?

| Option | What goes wrong |
| --- | --- |
| Never | One empty partition keeps all windows open. |
| Idle while the connector renews a lease | Between the connector's death and the lease's end, other inputs advance the watermark without bound. |
| The partition's watermark is the time of the last confirmation | Limits nothing when event times are not current, as in a backfill. |
| An advance is a candidate until a later confirmation arrives | Chosen. No timeout affects a result. While a partition is idle, windows close up to about three heartbeats later. |

A confirmation carries a time that the cluster gave the connector before it asked Kafka for the end offsets. So neither
the connector's clock nor a delayed or repeated request can confirm more than was checked.

Reports travel in the payload of the connector's batches. They are thus logged, ordered and deduplicated with the
records, and the log has no new kind of input.

## Which clock is wrong?

A time in the future is easy. A time in the past looks like a backlog.

| Rule | What goes wrong |
| --- | --- |
| Ignore times far behind the task's time | No backlog closes a window. |
| Ignore times far behind the partition's maximum | Needed, but misses a clock that is behind from its first record, and one that passes its old maximum an hour after its jump. |
| Skip an input that is far behind the stage's watermark | A backfill that pauses once is never waited for again. |
| Skip an input that is far behind another, and does not gain on the task's time | Chosen, with the second rule. |

Two cases remain undecidable. A feed with a constant delay above the skew looks like a slow clock. And a record dated
now, amid a producer's backlog, looks like the end of that backlog. From a Kafka source, the batch's timestamps expose it.

The skew rules are off while a block of release 0.1.0 is replayed. A watermark's new fields are sent only where they
differ from their defaults, so such a replay writes the same bytes.

## Result

The clickstream example read 800,000 records from 48 Kafka partitions into 16 shards, beside a second source with 500
empty partitions. None was late.

The first connector sent one request per heartbeat, eight at a time. Each waits for two commits, so hundreds of partitions
would have looked stopped. All now share one request.

Two tests passed at first on the old code. A small backlog was copied within the wait that follows an idle period. And
`--no-chaining` merged the device with the wrong clock into another partition.
