# Each task kept buffers of the size of its largest record or value

**Found by** independent tests of limits and of the core. Records of 3 MB in 256 shards, or values of 15 to 30 MB in 64 to 96 shards, ended all workers with `OutOfMemoryError`, although few were in use at a time.

**Cause.** Reused encoders only grew, and decoders kept their last input reachable. Each task also kept its last block as a sample for warm-ups. So the heap needed the task count times several copies of the largest value.

**Fix.** A task's encoders and decoders come from its `ScratchBuffers`, which releases arrays of over 4 KiB after each step. `SampleBudget` bounds the samples per worker.
An output partition hands its array over with its records. See [the decision](../../decisions/memory-per-worker.md).

**Test.** `RetainedMemoryTest` measures what a simulated worker keeps reachable after each kind of large work, and names the fields that hold the most.
