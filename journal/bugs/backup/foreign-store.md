# Nodes with an old `--data` wrote to a backup or a fresh restore

**Found by** an independent test of backups.

**Cause.** A leader took a store without metadata positions for its own, and stored one. That position then passed the workers' check of the store.

**Fix.** No node joins before the first position is stored, and the last one is never deleted. A leader whose metadata has members therefore treats a store without positions as not its own. It writes no position, reports the reason, and lists the store again every second.

**Remaining.** A leader does not wait for the store while a majority of the coordinators has not restarted. A single coordinator without a worker and with a wrong `--store` can then write timeline pages there.

**Test.** `MetadataLossTest.writesNothingToABackupThatReplacesItsStore`.

**Cost.** A cluster whose `metadata-positions/` is deleted no longer repairs that at a restart.
