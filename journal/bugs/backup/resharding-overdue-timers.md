# A far overdue periodic timer prevented a change of the shard count

**Found by** a review of `OfflineTask`, and repeated on real processes.

**How it showed.** An event-time timer with a period of 100 ms started in 1970. `ebb restore --shards 3` had not finished after 40 s, with 18 billion calls due. With the backup's count of 2, it took about a second.

**Cause.** `OfflineTask` ran blocks until no timer was postponed, because [held records](../event-time/overtaken-event-time-timers.md) could not be resharded.

**Fix.** Once a stage has postponed timers, the restore leaves them to the cluster. `HeldRecordResharder` merges the old shards' queues by watermark, and splits them by key.
The same restore then took 2 s. After a deploy of the corrected timer, all 2,200 records arrived once and in order. Failing after a number of blocks was rejected, since it would refuse a finite catch-up.

**Tests.** `UnfinishedWorkTest.leavesFarOverduePeriodicTimerToTheCluster`, which failed before, and `ReshardedHeldRecordsTest`.

**Cost.** The keys that share a new shard with the overdue timer wait for it.

## What remains

If a window or another event-time stage follows in the same chain, the timers still fire first. That stage's watermark is held back in only some old shards, and a new shard has one for all of its keys.
The latest would make the timers' outputs late, and the earliest would open closed windows again. An exact result needs a watermark for each key, which was not tried.
`leavesFarOverduePeriodicTimerBeforeWindowToTheCluster` is expected to fail.
