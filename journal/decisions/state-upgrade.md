# Upgrading stored state from JSON to the binary form

## Problem

JSON state silently lost private fields, and equal keys could have different bytes. The binary codec ends that, but three releases have stored JSON in
keys, values, wakeups, tables, buffers, slices and dead letters, and their logs hold checksums of JSON handoffs. The third release coped with its
predecessors on the live path: every record with a JSON or string key passed through `LegacyKeyCodec`, also in new clusters. A key that an earlier release
had split stayed split, and any deploy accepted the loss of one half.

## Where the form changes

| Option | Result |
| --- | --- |
| At the first block of the new engine | Rejected. Two forms would share one version number, so slices, value tags, table slots and layouts would each need a form bit. A task that still replays could get a binary slice. |
| At a pipeline version | Chosen. All of those already name their version, a task upgrades before it admits a later version's slice, and a replay loads the version that ran the block. The layout gains one number, and a dead letter's header one byte. |

The first plan left that deploy to the user. A user who never deploys would then keep losing fields, so one worker proposes the stored jar by itself.
Its command replaces no candidate, so it cannot displace an operator's deploy.

## How a codec learns its form

| Option | Result |
| --- | --- |
| Fixed per class loader | Rejected. The new version must read old values with its own classes, as after adding `transient`, so one instance needs both forms. |
| The engine asks each codec for its binary counterpart | Rejected. It cannot look into a custom codec that calls a format, which would store JSON for ever. |
| A scoped value, `LegacyForm` | Chosen. It must be passed on to every thread that runs user code, which `ProbeTimeout` needed too. |

A key's shard is the hash of its text, and a `KeyType` may derive that text from the codec's bytes. In an upgraded cluster, the text of such a key is
therefore always computed in the legacy form, and no entry changes its task.

## What is rewritten

The plan was to rewrite everything. That cannot be exact: stages do not declare their states, so only a call knows a value's codec. The bytecode analysis
misses descriptors that a call creates, and can attribute another stage's descriptor of the same name. JSON reads leniently, so a wrong class would
replace data by defaults. A removed state has no codec at all. Values therefore convert on read, by their tag, as after any deploy. A pipeline with string
keys and JSON values, the common case, has no stall. The price is that later deploys in that cluster must keep the JSON readable.

Comparing the JSON outlines of consecutive versions seemed to ensure that, and did not. An independent test made a field private, or dropped an alias one deploy
after a rename, and read 7 as 0: to the outlines, a field was removed, which is allowed. A deploy now also writes samples with the last legacy version's classes,
and checks that the next version reads what the current one does. The same test lost all keys with a set in a `Collection` field, which JSON reads as a list.
The generated keys had only lists there, so such a field now blocks the automatic deploy by its type.

Keys are found by their bytes, so they cannot convert on read.

| Option for keys | Result |
| --- | --- |
| Keep the old bytes for ever | Exact and free, but split keys stay split, and each record pays for JSON. |
| Move a key's entries at its first record | Impossible. The store is ordered by hash, so blobs, deadlines and overflow timers cannot be listed by key. |
| Index all encodings, find conflicts, then move | Four scans, and three writes per entry. |
| Rename the tables, and move each entry unless its target exists | Chosen. One scan. What is left in the old table is the work that is left, so no cursor is stored. |

- The rewrite runs between blocks, where checkpoints happen. It is a function of the store's content, so it is not logged. It ends a changelog series,
  which fits only its exact base.
- Wakeups are rebuilt from timers and deadlines, not parsed. That also restores those that earlier releases lost, and needs no key lengths. New wakeups
  have a length for keys without a schema, so an undecodable key no longer stops its task.
- Map keys and blob names wait for the state's first use, which undoes the call like a cold read. A prefetch hint must not start that scan: hints are
  skipped in some replays, and the scan can find conflicts that change outputs. That scan is within a block, so a failure repeats it.
- A table copy keeps the JSON keys of the version that began it. Its rows are replaced, not accumulated, so a rewrite would gain only speed.

## Conflicts

Two counts of 1 are not one count of 1, so even equal values conflict. The entry that arrives second stays in the old table, and the key's calls become dead
letters. The choice travels in the replayed dead letter, which is already a logged, exactly-once input of the right task. A deploy option was rejected,
since one answer rarely suits all keys.

Three starts of the second release split a key with a `Set.of` in two. After the upgrade, its disjoint mappings were merged, and its value and list conflicted.
The conflict survived a restore with three shards, and one choice then gave the sums of the chosen half.

Entries under an undecodable key also stay. The first design only skipped them. But a JSON key class without a creator works until a timer needs to decode
it, so its records would silently have started from empty state. They become dead letters instead.

## What blocks the automatic deploy

An old key that lacks a field of the new one converts to a key that no record has. No stored byte shows that, so the deploy generates 64 keys from the
binary schema, and passes them through the legacy form.

A pipeline may also store or send `format.toByteArray(value)` itself. The first check flagged any `Codec.toByteArray` in a jar that uses JSON. That blocked
the upgrade of the project's own test pipeline, which writes blobs with `Codecs.INT`. It now ignores calls on constants that cannot contain a format.

The comparison of key selectors refused the very repair that a refused key codec needs, since a canonical codec writes other bytes. Only the test on
processes showed that. That comparison now passes the old bytes through the new codec, as the rewrite does.

No check sees a descriptor that a call creates, or a refused class that only a run-time value has. Such records become replayable dead letters.

## What stays lazy

Release 0.1.0 stored `7L` as `7`, and an unpaired surrogate as `?`. Only a record's key can find such state, so tasks that have run that release keep the
lookup of a second encoding. A timer that is pending across the rewrite gets the key as that release stored it.

## Cost

One worker with 64 MiB of cache, on four shared cores that other tests also used. The third release stored 200,000 JSON keys, each with a value with a TTL,
a list, a map with JSON keys, a blob and an open window: 197 MiB.

| Run | Result |
| --- | --- |
| Without a fault | The rewrite began 8 s after the cluster was ready, and took 20 s. |
| All processes killed 21 s into the rewrite | It had ended 2 s after the cluster was ready again, 14 s after the kill. |

The next record of every key gave the right sums in both runs. The key's constructor in that pipeline makes a system call. The rewrite is not tuned.

A scan's page held 16,384 entries whatever their size, which would have been gigabytes of blobs. It now also ends at 4 MiB.
