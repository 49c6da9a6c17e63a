# `restore --shards` failed if the records in flight changed over 256 KiB of a task

**Found by** an independent test of upgrades and restores. The command failed with "'spilled/...run' is no run".

**Cause.** `PipelineDrain` moves a drained task's changes to a temporary run, whose name `RunFile` refused. No test reached that path.

**Fix.** The run has a valid name. The rest of the path needed no change.

**Test.** `ReshardingSpillTest` replaces values, lists, maps, blobs and timers in flight, with and without expired state. It checks every output, and that no temporary file remains.

**Cost.** None.
