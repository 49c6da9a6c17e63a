# On a low disk, the object store kept bundles that were mostly garbage

**Found by** a run with state beyond the disks, in which the store had 4.9 GB for 2.0 GB of state. That run was not repeated.

**Cause.** A task copies its small runs out of a sparse bundle from their local files. Below 768 MiB of usable space, their downloads failed. Below 512 MiB, a run that was still local was evicted before the next checkpoint.

**Fix.** Such runs use the reserve of merges: they are downloaded, and not evicted, down to 384 MiB. `RelocationBudget` already limits their size.

**Cost.** Until the next checkpoint, they can take space that merges would use. Below 384 MiB the garbage still stays, as that of merges does.

**Test.** `RemoteReadTest.newOwnerCopiesTheRunsOutOfSparseBundlesGradually`, with disks of 700 and 500 MiB.
