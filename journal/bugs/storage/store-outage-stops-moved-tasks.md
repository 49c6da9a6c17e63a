# An outage of the object store stopped tasks that had moved

**Found by** the fault runs at full size. With 59 GB on 36 workers, the input fell from 600,000/s to 36,000 within 6 s of a pause of the store, and then to 0. It repeated on 133 workers. The status named no task.

**Causes.**

- A task read a remote run only from the store or from its last owner. After two moves, or a failover, that worker did not have it.
- A demotion marked the task's files as obsolete. They were deleted as soon as that standby ended, instead of after 25 hours.
- A run that a promoted standby had spilled was uploaded under a new name, while its file kept the old one. No peer could ask for it.
- A standby had no run at all.
- A store that hangs never fails, so nothing noticed it. Reads kept going to it, and none was reported.

**Fix.** `OutageDetector` notices 1 s without an answer, and limits the requests that hang. `PeerSearch` then finds each file on any worker. `RunReplicator` keeps [each run on two disks](../../decisions/runs-on-two-disks.md).
The status names a task whose read no worker can serve.

**Cost.** An outage delays the first cold reads by about 1 s. The decision lists what the copies cost.

**Tests.** `StoreOutageTest` runs moves, an election and a failure in a simulated store that hangs, and expects every output. All its cases failed before. `StoreHangTest` covers each cause.
