# A move during an outage of the object store could wait for its end

**Found by** an independent test of the migrations, on real processes with the store's server paused. No answer was wrong.

| Symptom | Runs | Cause | Fix | Test in `StoreHangTest` |
| --- | --- | --- | --- | --- |
| A moved task waits over 20 s for cold rows that its source holds. | 3 of 6 | `RemoteReader` repeated a slow read only at the store, and never went back to a peer after one timeout. | The [search of all workers](store-outage-stops-moved-tasks.md) repeats until the read ends. | `asksAPeerAgainAfterItsTimeout` |
| A task whose files are all local cannot move until the store returns. | 1 of 6, and also on 0.4.0 | `RunSet` deleted merged runs that the committed checkpoint still listed. | Those files stay until the next checkpoint, unless the disk is low. | `mergedRunsRemainUntilTheNextCheckpoint` |

**Cost.** A merge frees its inputs' disk space one checkpoint later.
