# A running worker stalled after its `state` directory was deleted

**Found by** an independent test of operations.

**Cause.** An absent directory has 0 usable bytes, so the worker took its disk for full. The same held for `log`.

**Fix.** `LocalDisk` creates its directory again before it opens a file or reads the free space. The deleted files count as lost ones, and [a scrub](k8-corruption-after-scan.md) replaces those of the log.

**Test.** `LocalDiskTest.reportsUsableBytesAfterItsDirectoryIsDeleted`.

**Cost.** One `stat` per opened file. Not measured.
