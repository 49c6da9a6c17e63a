# Tables, added inputs, and replays of dead letters

The options were compared by what they get wrong. None was timed.

## Tables

| Option | Outcome |
| --- | --- |
| One copy per worker, with its version logged in each block | Least memory. But a replay needs old versions, so it needs a versioned store with its own garbage collection. |
| A new version of the pipeline for each change | Exists already, but is a deploy and not a topic. |
| One copy per task, updated by handoffs | Chosen. Logging, migration, backups and schema changes need nothing new. |

A copy per task would also mean a spatial index per task, on a 1 GiB heap. So a derived view is cached by a hash of the
table's content, and the tasks of a core share it. That is deterministic only because the entries are sorted first: each
copy gets the updates of different keys in another order.

## Added inputs

A `union` used to start a new chain, which would move a stage away from its state. The stage now stays in its chain, and
the new input reaches it by a handoff. Chain numbers name tasks and cannot change, so they are no longer in topological order.

## Replays

| Identity of a dead letter | Outcome |
| --- | --- |
| One offset per partition, up to which all are replayed | An operator cannot choose single ones. |
| Its offset | A restore with another shard count changes offsets, and a second replay would then count. |
| Its block and its index there, in a header | Chosen. A restore copies the set of replayed ids to all shards. |

The first version replayed nothing until the next record arrived: a block whose last batch has no records ended without
a drain. The test on a running cluster found that.
