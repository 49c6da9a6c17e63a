# A scale-in discarded segments that the snapshot still named

**Found by** an independent test of the coordinators. While only the coordinators could not reach the store, a scale-in ran three stop commands, which deleted
their workers' files. After a loss of the Raft logs, `ebb recover` needed `--accept-loss`.

**Cause.** Replicas wait for the upload before they delete a segment, but the leader stopped a released worker at once. It also repeated the snapshot's releases during a recovery.

**Fix.** The check of the leadership, which precedes each stop, first waits for the upload. No release is carried out while a recovery is pending or the node has replicas.
Waiting before the call of the provisioner was rejected: a standby pool stops nothing, and its nodes would have been unusable during an outage.

**Cost.** Released machines keep running during an outage of the store.

**Test.** `ProvisioningTest.stopsAWorkerOnlyOnceItsReleaseIsUploaded`.
