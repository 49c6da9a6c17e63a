# In a store outage, a new leader gave no task to an idle node

**Found by** an independent test of the core. The store was down, the leader changed, and then a task's worker was killed. The task stayed unassigned for the whole outage, although it had a standby. Idle workers and pool nodes got no task by a migration either.

**Cause.** A node gets tasks only once an uploaded snapshot of the metadata names it. Only the leader's memory knew which nodes those were, so its successor assumed just the tasks' owners.

**Fix.** After an upload with a new node, the leader commits `RecordUpload`. It carries the snapshot's last generation, and no list of nodes: a node that was released and has joined again meanwhile may be missing from a later snapshot.
A node leaves the recorded set as soon as it is no longer expected.

**Cost.** One Raft command per batch of joins. It needs feature level 5, so an upgraded cluster keeps the old rule until its level is raised.

**Tests.** `StoreOutageTest.idleStandbyHolderTakesOverAfterAnElection`, and its random schedules with one shard.
