# A replaced owner reported a sequence gap

**Found by** [an independent history check](../../decisions/independent-history-check.md). A worker was cut off from the other nodes, and then paused for 4 s. Within 0.3 s of its return,
a batch of librdkafka 2.0.2 with 16 valid records failed with "outcome unknown". No batch had timed out, and the records were never stored.

**Cause.** The worker had been replaced, and did not know it yet. Its producer table lacked the batches that the new owner had acknowledged, so each later batch
seemed to follow a gap. It answered that at once, and the sixth such answer is final. The client had presumably returned to it because of a metadata
response from before the failover, since that version ignores leader epochs. A forwarded batch of KafkaJS takes the same path, and fails at its first such answer.

**Fix.** `Ingress` reports a gap only after a log entry that it appended after the batch's arrival is durable, as for [reads](../../decisions/linearizable-reads.md).
A replaced owner's log is sealed, so it refuses the batch after 500 ms with a retriable error.

The batch waits at the head of the task's queue. Delaying only its answer would let a later refusal overtake it, and `SequenceGaps` counts consecutive answers.

**Cost.** A gap delays its partition's later batches by one commit.

**Test.** `LinearizableReadTest.onlyTheCurrentOwnerReportsASequenceGap`.
