# Dead letters stay until they are resolved

**Problem.** A dead letter is the only copy of an acknowledged record, yet the default retention deleted it after 7 days. Failed
timers, records over 4 MiB, and handoffs that a codec could not decode could not be replayed.

| Retention | Verdict |
|---|---|
| Unlimited | Nothing is lost, but nothing can be freed without risking pending records. |
| Delete a dead letter when it is replayed | Partitions are deleted from their start, and consumers of the topic would miss records. Not built. |
| Delete resolved ones after 7 days, up to the first pending one | Chosen. The table of replayed ids already stored a boolean, whose `false` now means discarded. |

One pending dead letter holds back the later ones of its partition, and `--pending` finds it. The table of states is never trimmed: deletions by retention are not
logged, so a replay of the log could decide differently without an entry.

| Replay of a large record | Verdict |
|---|---|
| Log its offset, and let the task read it | For the same reason, a replay of the log might find other records. Not built. |
| Log the record, with a limit of 32 MiB for the request | Chosen. A record of 30 MiB was replayed on real processes. The command now streams, instead of holding all dead letters. |

A timer is replayed by setting it again. The timers of earlier releases have no replay header, so their id is a hash of their content, and their key is parsed
from its text. That works for strings, ints and longs. The others are listed as not replayable.

Timers and undecodable handoffs have negative indexes in their ids. With the records' counter, an upgrade's replay of the log would renumber
dead letters that were already replayed, and they would be replayed twice.

## Records that had no replayable form

| Record | Option | Verdict |
|---|---|---|
| Over 31 MiB | Several dead letters, which the command joins | The request and its log entry would exceed their limits. Not built. |
| | The task's state keeps it, and the topic an excerpt with its id | Chosen. Unlike the topic's retention, the state is the same in a replay of the log. A resharding copies it to every shard, and only one deletes it. |
| Of a removed handoff | Split it into key and record, as for an undecodable one | The layout lacks the removed link's target, and cannot measure a key of the user's own codec. Not built. |
| | Keep the handoff and its sender's version | Chosen. A link that returns has its earlier index and schemas. |
| Refused by its codec | Store the object in another form | It can be any object of the heap, such as a set with a lambda as its comparator. No form exists. |
| | Fail the call that emits it | That is done before a handoff. Within a chain it would fail pipelines that work, and encode each record at each stage. |
| | Replay the input of the stage that emitted it | Chosen, if that stage is stateless and the record is its only output, to its only reader. The record's position finds the input, so a call that succeeds pays nothing. Any other call has committed its state or sent other outputs, which would repeat. |

So a refused record of a keyed stage, a merger, or a call with several outputs stays unreplayable. It is listed so, with its text, and stays pending until it is discarded.

## Whether a dead letter is replayable

That depends on the current version, so the command asks a node for the stages, links and key kinds of the layout (`ReplayTargets`). Asking the task would have needed a new message,
which a cluster at level 4 cannot use, and the dead letters of earlier releases are in just such clusters.
