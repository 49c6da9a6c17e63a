# Claiming a store, and resuming a restore

**Problem.** Backups, restores and new clusters listed their location and then wrote to it. Against a mock of S3, two concurrent
restores both succeeded in 3 of 3 runs. Ten seconds of status 503 failed a restore, and its rerun was refused. A restore with
another shard count also dropped the state of removed stages and of undecodable keys.

## Compare-and-set in a directory

| Option | Verdict |
|---|---|
| A hard link | It gives only `If-None-Match`. Not built. |
| A file lock | A paused leader would block its successor. Not built. |
| Write a proposal, delete all others, compare, and rename | Chosen. The later of two writers prevents the other's rename, or sees its result. |

One contract test runs on the directory store and on SeaweedFS. NFS was not tested.

## A rerun cannot know that the first run is dead

An `owner` object separates different users of a location. It cannot separate two runs of one restore, which must both be admitted.
Their outputs differ, since offsets and the records in flight depend on the time.

| Option | Verdict |
|---|---|
| A lease | Correctness would depend on pauses and clocks. Not built. |
| Store the time in the claim, so that all runs write equal bytes | Resharding runs user code, and the shard count could not change between runs. Not built. |
| Each run stages its manifests, and a conditional write chooses one run | Chosen. It writes each manifest twice. Unchanged runs have shared names, so a rerun skips them. A resharding starts over. |

The first version had a fault, which a test found by starting a second restore at each transfer of the first. The loser published the winner's manifests and deleted
the staged copies while the winner was reading them. The store was complete, and both commands failed.

A backup deleted its obsolete runs before it wrote its index. Beside a second backup, that could delete the other's runs, so it now deletes them afterwards.

The SDK's retry settings would also retry a mistyped endpoint for minutes, without a message. So a decorator retries, for the two commands only.

## Keys without a shard

A shard is the hash of a key's text, which only the pipeline's code can compute. Copying such entries to all shards would fire their timers in each.
The backup has the earlier jars, so the restore asks those, and accepts a key only if its hash gives the old shard. What no version decodes needs `--allow-loss`.
