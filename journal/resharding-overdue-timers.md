# Open: a far overdue periodic timer prevents a change of the shard count

**Found by** a review of `OfflineTask`, and repeated on real processes.

**How it showed.** An event-time timer with a period of 100 ms started in 1970. `ebb restore --shards 3` had not finished after 40 s, with 18 billion calls due. With the backup's count of 2, it took about a second.

**Cause.** `OfflineTask` runs blocks until no timer is postponed. Timers in the task's time are not awaited that way.

**Options**, neither of which was implemented:

| Option | Obstacle |
|---|---|
| Leave the timers to the cluster | Each [held record](overtaken-event-time-timers.md) waits for the timers up to its old shard's watermark at its arrival. The queues of several shards would have to be split by key, and merged by watermark. |
| Fail after a number of blocks | It would refuse a long but finite catch-up. |

**Test.** `UnfinishedWorkTest.leavesFarOverduePeriodicTimerToTheCluster` is expected to fail.
