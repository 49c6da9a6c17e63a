# Rolling upgrades

## Problem

An upgrade stopped every node, for 17 s. All 17 protocols demanded equal versions, the codecs are positional, and each format wrote only its latest version.
An earlier release must also be able to replay a later one's blocks, or a failover during the upgrade diverges.

## Where a writer gets its level

| Option | Problem | Result |
| --- | --- | --- |
| A level in the greeting, chosen when a connection opens | Connections outlive a raise, and would keep dropping the new components. | Not built |
| The highest revision that both ends support | The bytes in a relay's tunnel have three readers, and stored objects have unknown ones. Stored formats would need a second mechanism. | Not built |
| The level in the members' view, passed to each writer | A worker that has the new view sends a handoff to one that lacks it. That one logs the handoff at the earlier level, and drops the component. | Not built |
| **Each message and object starts with its level, and a process writes the highest that it has read** | One byte per message, and a static variable | Chosen |

The level thus travels ahead of any data that needs it, like a Lamport clock. That also covers `ebb backup` and `ebb deploy`, which have no view, and a
process that restarts. Raft holds the cluster's level, so that the raise is checked once against all members, and a later join of an earlier release fails.

A block runs at the level that is active when it starts, and the log has that level with the checksums. Formats that a block writes, such as a dead letter's
header, follow the block and not the process, since they are compared in a replay. `Revision.call` skipped its binding when the revision was already current.
That would let a raise by another thread change a running block, so only the latest revision skips it.

Every format's version rises with every level, changed or not. Nobody can forget a number, and an earlier release refuses all later data alike.

## The test

A patch file for a second build would go stale, and would cover only the formats that its author thought of. `NextRelease` instead rewrites the released jar:
each record that a message or a versioned object can reach gains a component. A byte at the wrong level then breaks the decoding.

A codec without a version refuses a component of a later level. With that jar, this found a temporary file of a restore, and showed which records can never
change: `TaskId`, `ObjectRange`, producer positions, counters, and the runtime's records in the state store.

## Limits

- Each process starts at the first level, so every later release must be able to write it. To drop it, a release must change the greeting.
- The hand-written formats (segments, runs, slices, packed records) have their own versions, and no test forces them to follow the level.
- A new variant of a message is not refused below its level.
- Jackson ships with Ebb. An update that changes its output needs a replay rule.
- An authenticated message of another cluster with a higher level would raise a node's level. Clusters that share credentials and addresses must not differ in level.
