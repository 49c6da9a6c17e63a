# Secret parameters in a log and in a readable file

**Found by** an independent test of the coordinators. A restart with a changed `param` logged the old and new values of all parameters.
In an existing `--store` directory with mode 755, any user could read them in the file `metadata`.

**Cause.** The refusal printed both maps. Only the store's subdirectories were private, and its files followed the umask.

**Fix.** The refusal names the parameters that differ, and `Parameters.getInt` no longer quotes the value. A directory store, and so a backup, creates files with mode 600.
`metadata` is replaced every second, so an existing store needs no step.

**Tests.** `OptionsTest`, and `DirectoryObjectStoreTest.createsFilesForTheOwnerAloneInAnExistingDirectory`.
