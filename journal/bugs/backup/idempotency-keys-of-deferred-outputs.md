# A restore repeated calls on the outputs of timers, windows and `combine` with other keys

**Found by** reading, as the remainder of [the earlier fix](idempotency-keys-after-restore.md).

**Cause.** Such an output had no origin, so its key named the block that emitted it.

**Fix.** On a path to `mapAsync`, a timer stores an origin that derives from the call that first sets it. A combined group has the sum of its records' origins, which a second buffer carries through snapshots. An output's content counts too.

| Rejected | Reason |
| --- | --- |
| A timer's key and time | A call can set a timer again that has fired, and two clusters can have equal windows. The service would drop those calls. A record in flight also sets its delay for another time. |
| Only the setting call, also if that is a timer's | A heartbeat with a constant content would repeat the keys that the old cluster used after the backup, for as long as that ran. So a successor's time counts. |

**Cost.** On such a path, one more entry of 16 bytes per timer, and one more read per `setTimer`. Handoffs before a `combine` there have 18 more bytes. Other stages test one flag per `setTimer`, and one per timer that fires. Neither was timed.

**Test.** `IdempotencyKeyTest`.

**Limits.** A timer from before level 5, or of a version in the legacy form, has no origin. Groups of other records are other calls.

## What that left

| Form | Cause | Fix |
| --- | --- | --- |
| Several records in flight open one window, or set one timer | The first to arrive named it. | The timer keeps the earliest origin. An origin now starts with its block's time, and a window offers each record's origin to its timer. A session's timer passes its origin on when it moves. |
| A record waits for a table's load, or for overdue timers | Its stored form had no origin. | The origin is a header of that form. A record that has none yet gets one when it is stored. |

| Rejected for the first | Reason |
| --- | --- |
| The sum of all origins, or the smallest hash | A record from after the cut would change the key, and those differ between the two clusters. With the time in front, such a record never wins. |
| The window's key, end and content, with an id of the cluster's lineage | It needs a further field in each layout, and does nothing for users' timers. |

It costs one more read per record of a window on a path to `mapAsync`, and rarely a write. That was not timed. The outputs of a timer that 0.5.0 has stored get other keys than that release would have given them, which matters only if its backup is restored by a later one.

**Test.** `WindowCallKeysTest`, and `IdempotencyKeyTest`, whose expected failure now passes.
