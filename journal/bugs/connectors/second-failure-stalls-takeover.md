# Two workers that failed together stalled the Kafka sink for a minute

**Found by** an independent test of the connectors.

**Cause.** A takeover reads the offsets only after all open transactions have ended. Meanwhile its worker fenced no further writer, not even the one whose transaction it awaited.

**Fix.** During a takeover, the worker fences the failed writers of the partitions that it gets.

**Test.** `SinkLaneTest.fencesASecondFailedWriterWhileATakeoverWaits`.
