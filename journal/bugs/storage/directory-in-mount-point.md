# A write created a directory in an empty mount point

**Found by** `ObjectStoreIT`, once, on a busy machine.

**Cause.** The file system was unmounted between a write's check of the marker and the creation of its directories. The write still failed at its final check, but left files on the wrong disk.

**Fix.** A directory is created by a path through the marker, so the kernel checks both in one call. All files are created in such a directory.

**Test.** `DirectoryObjectStoreTest.createsNothingInAMountPointThatAppearsDuringAWrite`.
