# N9: a future start time copied earlier records

**Found by** an independent test of the connectors. With `--start-time` an hour ahead, the source copied the records that arrived meanwhile.

**Cause.** Without a record of that time, it started at the end.

**Fix.** It drops records until the first one of that time. Until the time has come it stores offset 0, at which the option applies again after a restart.

**Test.** `PartitionCopierTest`.

**Cost.** Not measured.
