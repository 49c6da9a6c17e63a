# `ebb recover` reported every record although half were gone

**Found by** an independent test of the coordinators. While the leader could not upload, three of four workers stopped, so the last one's log moved to the
coordinators. These and that worker lost their disks. The command printed "recovered, with every acknowledged record", and 200 of 400 records were gone.

**Cause.** A disk counted as lost only if the snapshot had an open segment on it. The coordinators had none, so the recovery counted one lost disk, and not four.
A log that had begun after the snapshot could vanish too, whatever the count.

**Fix.** A disk is lost unless it proves otherwise (`LostDisks`): by an original segment that the snapshot knows, or by an empty file that names the snapshot's incarnation.
If the coordinators returned with an old Raft log, their disks count as old. A worker that was down at the snapshot counts as having an unknown log.

The first plan stopped there. It would have demanded `--accept-loss` in the commonest recovery: three dedicated coordinators are lost, and a worker has restarted
or was released since the snapshot. No evidence could have excluded a segment on those three. So a writer now uses a segment without a worker among its replicas
only once the snapshot has it. Such a segment is then either known or unused.

An id of the directory in each member, the proposed fix, would have changed every join, and would not show a disk from before the incarnation.

**Cost.** One directory sync per incarnation. During an outage of the store, a lone worker whose own disk fails cannot move to a new segment on the coordinators alone.
Below feature level 5, writers may not follow the rule, so a recovery after a worker's restart needs `--accept-loss` if two coordinators have no segment to show.

**What remains.** A node that joined after the snapshot and never returns is unknown, and so is not counted. The guide says to start every node, with an empty directory if need be.

**Tests.** `MetadataRecoveryTest`: the two `reportsAPossibleLoss` tests, and `usesNoSegmentOnlyOnCoordinatorsThatTheSnapshotLacks`.
