# An outage of the object store stopped tasks that had moved

**Found by** the fault runs at full size. With 59 GB on 36 workers, the input fell from 600,000/s to 36,000 within 6 s of a pause of the store, and then to 0. It repeated on 133 workers. The status named no task.

**Causes.**

- A task read a remote run only from the store or from its last owner. After two moves, or a failover, that worker did not have it.
- A demotion marked the task's files as obsolete. They were deleted as soon as that standby ended, instead of after 25 hours.
- A run that a promoted standby had spilled was uploaded under a new name, while its file kept the old one. No peer could ask for it.
- A standby had no run at all.
- A store that hangs never fails, so nothing noticed it. Reads kept going to it, and none was reported.
- Found by the new test: a task that moved during an outage was throttled, since its backlog and its writes counted against the upload rate of its new worker.

**Fix.** `OutageDetector` notices 1 s without an answer, and limits the requests that hang. `PeerSearch` then finds each file on any worker. `RunReplicator` keeps [each run on two disks](../../decisions/runs-on-two-disks.md).
The status names a task whose read no worker can serve. `UploadLimiter` exempts an arrived task until its worker completes an upload.

**Cost.** An outage delays the first cold reads by about 1 s. The decision lists what the copies cost. With a store that is slow and not down, a task that has moved can go unthrottled during one long upload.

**Tests.** `StoreOutageTest` runs moves, an election and a failure in a simulated store that hangs, and expects every output. All its cases failed before. `StoreHangTest` covers each cause.
`ObjectStoreFaultTest.outageDelaysNoSustainedLoadAfterItsTaskHasMoved` shows the throttling.

## Real processes

`ebb bench fleet` ran on four CPUs of one machine, with four workers, SeaweedFS, and 15,000 positions/s. Three workers were drained in turn, and the planner released one. About 45 s later the store was paused for 45 s.
A scan of cold state started during the pause, and then a worker was killed. Each row is one run, and every answer was correct.

| Build | Trucks, with 12 legs | The latest alert | Cause |
| --- | --- | --- | --- |
| 0.4.0 | 8,000 | 44.6 s | It stalled from the scan's start. |
| Fixed | 8,000 | 0.8 s | The failover |
| Fixed | 16,000 | 1.1 s before the kill, and 26.8 s after it | A standby had not copied a run yet. The status named it. |

## Still open

- A run without a second copy, as in the last row.
- **Low disks.** One worker with a low disk now reads from its tasks' standbys. If their disks are low too, an evicted run has no reachable copy, as `OutageAvailabilityTest` shows.
  Evicting later would only help while the usable space is between 320 and 512 MiB. A disk is usually there because the state exceeds it, and then no policy has the runs.
