# Migrating once with a frozen engine

## Problem

A replay had to repeat the outputs of the release that first ran each block. By 0.5.0 that took 82 rules with 136 uses in 80 files, so every change of the runtime had to preserve the behavior of five releases. Most fixes also waited for a manual `ebb feature-level`.

## Decision

Release 0.5.0 plus a migration mode is a commit in the history. The new engine runs its build as a child process, and never reads a log, a Raft log or a backup of an earlier release. [The internals](../../docs/internals/versions.md#the-frozen-engine) have the steps.

## Options

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How to get a consistent cut | No client and no timer opens a block, so all tasks become idle. Each reports a checkpoint that it captured while idle, and the leader compares the channels' sequence numbers. | The backup's cut. Its snapshots hold blocks and slices, which would have frozen the formats of both. And after it, tasks go on copying runs out of sparse bundles at 16 KiB/s, so in a large cluster the uploaded metadata would never name the cut's manifests. |
| Time during the migration | It runs. Timers fire only in blocks that slices cause, and every block logs a disconnection, so no input counts as idle. | A stopped clock. A task that had been idle for an hour would process a slice at that old time, and its timers and TTLs would end an hour early. |
| Raft | A new, empty log, into which the first leader imports one snapshot. | Keeping the log, with a final command and a snapshot. Ratis purges only closed segments, so a leader would still send old entries to an empty follower, and each coordinator would need a barrier for its snapshot. The new engine would have been bound to the old commands. |
| The commit | A conditional write of the object `metadata`, in format version 0. | A separate marker object. An old leader would not notice it, and would go on deleting checkpoints. The existing rule that nothing is deleted before a snapshot without it is uploaded makes the overwritten object both the commit and the fence. |
| Positions that nodes have witnessed | The exported state looks like a finished `ebb recover`: versions, epochs and generations skip ahead. | Deleting the witnesses, which are partly in `/dev/shm` of machines that may be absent. |
| Connectors' credentials | Each coordinator writes them to its own disk before it joins, and the commit waits for all coordinators. | The object store, where a versioned bucket would keep them. Dropping them, as a restore does, would stop every detached connector. |
| Backups | The frozen engine restores, and the first start migrates the result. | An offline drain into a new backup: a second mechanism, which could not deploy the binary form. |
| A stopped task | A refusal. | Converting its spilled blocks, which would keep the old block format alive. |
| A version that cannot leave the legacy form | A refusal. | Running it, which needs the writers of JSON keys and state. |
| A rolling restart by mistake | Migrating nodes have their own greeting, so they are partitioned from serving ones. Once they have a quorum they fence the others, by the ordinary protocol. | Letting them join: clients would be served during the drain. |

## What it does not finish

Map keys and blob names of the legacy form are converted at their first use, since only a call knows their codec. So `StoreRewrite` stays. The buffers of `combine` stages and the pending `mapAsync` calls are state, and stay in the checkpoints.

## Cost

The release archive grows by the engine's 77 MB jar. A node without the marker in its data directory reads four bytes of `metadata` at its start.

On four cores that other builds shared, the migration of a test's archive took 13 to 14 s.
In one run, a fleet cluster of 0.5.0 with three workers was killed at 5,000 records a second. The new release was ready 39 s later, and the generator, which had gone on sending, found all 506,779 positions and their outputs correct.
Large states, Kubernetes and systemd were not tried, and S3 only as the tests' in-memory server.

## What the current engine no longer has

The rules that replayed each earlier release's behavior took about 1,650 lines. The decoders of old logs, Raft entries and manifests, and the code of a running version with the legacy form,
took about 1,300. The conversion of stored keys and values stays, since a migration rewrites no run.

**Wrong guess.** The rules seemed to serve only replays. The tests of those conversions also used them, to write each release's state. They now load blocks that
release 0.5.0 has recorded (`RecordedBlock`). The old forms of sliding windows, joins and deduplication have only the archives in `system-tests/stored-data`.
