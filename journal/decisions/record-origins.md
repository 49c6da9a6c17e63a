# Idempotency keys that survive a restore

**Problem.** A record in flight at a backup's cut is admitted in other blocks by the old cluster and by the restored one. Its outside call must have one key in both,
and no other call may have that key, since the service would drop it. The options were compared by reading, and only the chosen one was built.

| The key is | Verdict |
|---|---|
| The sender's slice and index | Covers one hop. The slices of the next hop differ, and a restored cluster uses their numbers again for other records. |
| The record's position, as for `ebb skip` | Equal records of a producer without an id share one, as do the timers of keys with one 32-bit hash. |
| A hash of the record | Two equal orders would be one call. |
| **A 128-bit origin that travels with the record** | Chosen. |

A record gets its origin when it first leaves a task, from that block. If the record is in the backup, so is the block. Each stage derives its outputs' origins from its input's, and handoffs carry them.
Only the paths to a `mapAsync` stage do so.

- A keyed stage can emit other records in the restored cluster, since its inputs interleave otherwise. So its outputs' content is part of their origins. A repeat is safer than a dropped call.
- I first wanted the content in every key. But a record that a stateless stage stamps with the time would then lose its key.
- The origin is in no checksum. Otherwise a record that never left its chain would have had to encode alike in a replay.
- I first let a timer, a window and a `combine` start new origins, since their outputs depend on the restored cluster's time. But most do not, and [they now keep origins](../bugs/backup/idempotency-keys-of-deferred-outputs.md).
- The records that wait for a table's load or for postponed timers first lost their origins, and [now keep them](../bugs/backup/idempotency-keys-of-deferred-outputs.md#what-that-left).
