# Tables as state

**Problem.** After `flush()` had acknowledged all rows, 49 of 500 lookups missed them. A `lookUp` that a deploy added read an empty table, since
`toTable` only broadcast its updates. The options below were compared by reading; only the chosen ones were built.

## Acknowledging a row

The proposal was to wait for the broadcast's acknowledgements, as for forwarded records. That covers one hop. A row that arrives at another
partition, or passes a chain of its own, is broadcast by a task that the producer's task cannot observe.

| Option | Verdict |
| --- | --- |
| Each task on the way delays its acknowledgement | Acknowledgements cover whole frames between two workers, so all their channels would wait, and tasks of one chain would wait for each other. |
| It refuses the slice until then | Senders back off and throttle to 4 KiB. |
| Each lookup checks that its copy is current | Puts the cost on the main stream. |
| **A flush request to each task on the way** (`TableFlusher`) | Chosen. Nothing is stored, and a pipeline without tables sends nothing. |

The reproduction has 0 misses in 2,000 lookups. The price is that a row's producer waits while any reader is down.

## Loading a new copy

The table's tasks keep their rows in the slots that copies use. A scan of the store was no option: its order depends on table numbers, which can
differ in a replay. Rows go out over several blocks, and each task ends with a marker. Refusing the reader's inputs until then is not enough, since some are
already admitted, and one channel may carry both rows and records. So `LookupOperator` holds records in the store, with its watermark.

The layout records since when a table keeps its rows. Earlier releases' tables have no such entry, so their logs replay unchanged, and a new reader of one is a lossy change.

## A connector's first catch-up

I first designed markers from the source task to all copies. A deploy or a resharding between the two markers could leave a copy waiting forever.
Instead tasks report the tables that are loading, and the leader announces them. That has no stuck state, and also bounds the held records. It takes up to a
report interval to apply, and nothing can wait for a connector that has never reported. The commands gave up after two minutes of backpressure, and now wait.
