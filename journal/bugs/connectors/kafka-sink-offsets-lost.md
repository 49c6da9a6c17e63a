# One broker's disk made a Kafka sink copy everything again

**Found by** a check of the code against the specifications of outside systems. With one of three brokers down, the sink copied nothing. After that broker had lost its disk, the sink repeated all 400 records.

**Cause.** `ebb-sink-offsets` had the brokers' default of one replica, and a missing position counted as a first start, although the sink's group had later offsets.

**Fix.** The topic gets three replicas, or the target's count, and an existing one is reassigned. [`TargetOffsets`](../../decisions/target-offsets.md) refuses a missing or fallen offset.

**Test.** `OffsetsTopicTest`, `SinkPreparationTest`, and `SinkLaneTest.repeatsNoRecordIfTheTargetLosesOffsetsAlone`.

**Limit.** Without the right to reassign, an existing topic keeps its one replica, and the worker logs that. A refusal would stop sinks that run today.
