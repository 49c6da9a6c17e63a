# A coordinator could load the leader's snapshot without syncing it

**Found by** one failure of `RatisPowerLossTest.syncsInstalledSnapshot` on a loaded machine. The follower had applied all entries after an installed snapshot, and never synced that file.

**Cause.** Only `reinitialize` synced. The other way to load a snapshot is `initialize`, which gets an unsynced one after a kill during an installation, and presumably also if the leader's installation
overtakes the member's start. That order was inferred from the recorded syncs, and not reproduced.

**Fix.** Both sync the snapshot that they load.

**Test.** The same test, with a snapshot that is installed before the start.
