# A call's first 256 records escaped the output limit

**Found by** an independent test of limits, by reading the code. A call that emitted up to 256 records of several MiB filled the heap, and did not stop at 128 MiB.

**Cause.** `OutputLimit` measured only the later records, to keep ordinary calls cheap.

**Fix.** From a call's fifth record on, one in four is measured. Once a sample has 16 KiB, all of the first 256 count, the earlier ones too.

They have 128 MiB of their own. A common count came first, and stopped `LargeOutboxMigrationTest`, whose call emits 146 MiB in 1,500 records. Programs like it have worked so far.

**Cost.** A call with 5 to 256 outputs pays a dry run of the codec for a quarter of them.

**Test.** `ChainExecutorTest.endsACallWithFewLargeRecordsAmongOneInEach`.
