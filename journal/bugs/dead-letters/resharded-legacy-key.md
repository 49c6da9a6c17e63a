# A resharding put dead letters with a legacy JSON key into the wrong task

**Found by** an independent test of the operator's tools. After an upgrade and `ebb restore --shards 7`, 6 of 40 dead letters were applied. The others failed each replay.

**Cause.** `OffsetTranslator` decoded the key without its form. That threw, and it fell back to the message's key. A task could not pass a dead letter on unless a `keyBy` preceded its stage,
and it set a timer without checking that it owned the key.

**Fix.** `RedriveHeader.findShard` serves dead letters and held records. From level 5 on, a task forwards a replayed record or timer to its key's owner, which also repairs the clusters that 0.4.0 has restored.

**Test.** `RedriveHeaderTest` and `ForwardedReplayTest`.

**Cost.** A new kind of handoff, of at most 16 MiB.
