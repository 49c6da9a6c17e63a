# A new producer whose first batch was held back for long was late

**Found by** seed 5000000034 of the ordered feeds, during [the work on deduplication](deduplication-across-outage.md). While the object store was down, a task could not read its table of producers, and refused a new producer's first batch for 8 minutes.
It went on taking the batches of those that it knew. The batch was late for its window when it was accepted.

**Cause.** A producer without a batch has no clock. Each refusal held the watermark for 12 s at the partition's *current* time, so the watermark advanced 12 s behind the others. A first batch that waited for over 2 s, and a join's confirmations, had the same fault.

**Fix.** A partition remembers the first hold of up to 512 such producers, and each further stall renews that one. It takes effect at feature level 5.
Renewing all pending holds was rejected without a run: a stream of short-lived producers that are each refused once would stop the windows for good.

**Test.** `PartitionWatermarkTest.waitsForNewProducerAsLongAsItsFirstBatchIsHeldBack`, which shows the fault by the rules of 0.4.0.

**Cost.** Windows wait for as long as a new producer is refused, as they do for a known one.
