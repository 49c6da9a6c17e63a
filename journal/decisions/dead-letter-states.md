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
from its text. That works for strings, ints and longs.

Timers and undecodable handoffs have negative indexes in their ids. With the records' counter, an upgrade's replay of the log would renumber
dead letters that were already replayed, and they would be replayed twice.

**Still not replayable:** records over 31 MiB, records that a codec cannot encode, and those that were in flight to a removed stage. They stay pending until they are discarded.
