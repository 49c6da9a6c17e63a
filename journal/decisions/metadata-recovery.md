# Recovering the metadata without coordinators

**Problem.** Without one current Raft log, intact checkpoints and logs were useless: [the loss was detected](lost-metadata.md), and nothing served.
An earlier note concluded that no exact recovery exists. That holds for consumer offsets, but not for records.

The positions also cost a PUT and a DELETE of a new key each second, which leaves a delete marker in a versioned bucket.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Resume from a snapshot, and accept the rest as lost | Loses acknowledged records whenever a task has moved since, and cannot say whether one has. |
| Upload before each change of owner | Puts a PUT into each migration's pause, and stops failovers during an outage of the store. |
| Infer the owners from the block numbers in the logs | A seal can cut an unacknowledged block, whose number the successor reuses. Nothing says which is right. |
| Keep the latest commands in the workers' memory | Fails if they restart too, and coordinators are usually workers. |
| Log each changed ownership record with the owner's next entry | Chosen. It is durable exactly when a record depends on it, and adds no sync. |

Checkpoint commits and deploys travel the same way, since a changelog omits records that only a later checkpoint has.

## What a recovery can prove

A first guess was that a writer's own disk lists all its segments. It does not: one spare leaves out the writer's node.
With two lost nodes, a segment can therefore be invisible. A writer that still runs reports its log's end when the recovery fences it,
which decides the question. For the others the command says that entries may be missing, and needs `--accept-loss`.

A first version took its base from the snapshot even if that was of an unfinished recovery. A second loss then ignored all logged records
of the first history. Reading found it, and `MetadataRecoveryTest` now has that case.

## Cost

Checkpoints and segments are deleted one upload and one heartbeat later. A leader that cannot reach the store now keeps all logs from shrinking,
so it hands over after 30 s if the workers still upload. The snapshot's cost on a large cluster was not measured.

A new leader first assumed that the uploaded snapshot named all members. If uploads failed across an election, a node that had just joined got tasks,
and a recovery would not have looked for its log. The leader now trusts only the nodes that own a task until its own first upload (`MetadataLossTest`).

## A log that cannot be sealed

In seed 881259 of `3e0dcf8f`, the recovery waited without end: it had adopted a log that was sealed 10 s before the loss, and its segment was "corrupt in every copy".
I take it for a deleted log's last file, but did not confirm that the simulation had damaged it. A seal that takes over 15 s now needs `--accept-loss`, like a read.

That is a false alarm for a deleted log. A segment names its writer by a random token, so nothing shows whether that writer preceded the snapshot. 

About one simulation seed in a few hundred failed that way. A generation in the file's header would tell, but changes the append protocol and the segment format. The snapshot now names the
writers of the last 1,024 deleted logs instead, and a recovery ignores their files. An older leftover, or one deleted after the snapshot, is still adopted.
