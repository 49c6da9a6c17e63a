# Two workers that failed together stalled the Kafka sink for a minute

**Found by** an independent test of the connectors. A paused worker's transaction stayed open until Kafka's timeout, which blocks the target's readers and each takeover.

**Cause.** Only a partition's next owner fenced its writer. Each of the two workers had replicas of the other's log, so their tasks got no owner.

**Wrong guess:** that the successor was waiting in an earlier takeover, and so fenced no further writer. That can happen too, but two fixes for it changed nothing in that test. The cluster's status then showed the unassigned tasks.

**Fix.** 5 s after a worker's failure, each other worker fences the failed writers that the sink's group still names. That covers both cases.

**Cost.** One read of the group per worker and sink after each failure or release.

**Test.** `SinkLaneTest.fencesOnlyAFailedWriterAlthoughItsPartitionHasNoOwner`.
