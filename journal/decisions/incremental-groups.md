# Consumer groups with KIP-848

## Problem

A Java consumer with `group.protocol=consumer` failed with `UnsupportedVersionException`, and Kafka plans that protocol as its default.

## Decisions

| Question | Kafka | Ebb | Why |
| --- | --- | --- | --- |
| A member's epoch | Rises with each assignment | Constant from its join | A lost response then needs no previous epoch, and no commit fails for a race with a heartbeat. The owner of each partition [fences late commits](../bugs/clients/commit-with-lost-partitions.md) instead. |
| The target assignment | Stored | Computed from the stored assignments | It is sticky, so a new worker finds the same balance. Only ownership must be durable, and no answer leaves before it is. |
| The stored form | Records of its own | The classic subscription and assignment, with one flag | `DescribeGroups`, backups and the size limits work unchanged. The Java admin client falls back to that API. |
| Both protocols in one group | Converted online | The later protocol waits | Conversion needs a classic rebalance that the server leads. Waiting also allows a rolling restart, but the last old member reads all partitions. |
| Patterns | RE2/J | RE2/J, with a bound on nested counts | `java.util.regex` can backtrack for minutes on the worker's loop, and RE2/J unrolls counted repetitions. |

`IncrementalMembershipTest` checks after each of 12,000 random steps that no partition has two readers, with lost responses, delayed commits and moves of the group.
Only the Java client 4.4 was run. The librdkafka of the tests predates the protocol.

## MirrorMaker and patterns

MirrorMaker copied nothing, since it listed an input topic and could not read its offsets. Reading inputs as empty topics would have removed the clear error
for a user who subscribes to one. Leaving them out of the listing would have hidden them from `kcat -L`. The internal flag keeps both, but the Java admin client no longer lists inputs by default.
That listing and the Java consumer's patterns are tested; MirrorMaker itself was not run.

## Not done

With more than 64 owners of an output topic, a proxy can change within a leader epoch, so the Java client ignores the hint and refreshes its metadata first. An epoch
that all workers agree on would have to rise for every partition at every change of the members. That costs more refreshes than it saves.
