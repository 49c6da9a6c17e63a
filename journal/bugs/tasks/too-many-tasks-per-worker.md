# A cluster accepted more shards than its workers could run

**Found by** a test of the limits on real processes.

**Symptom.** With `--shards 20000`, a pipeline with a window had 10,833 tasks on each of three one-core workers. They were saturated without input, and acknowledged 371 records in 30 s.
One was fenced without any fault. After a kill, the others were fenced in turn, and nothing had recovered after 40 s, when the run was stopped. The live heaps were 410 to 470 MiB.

**Cause.** Each task costs ticks, watermarks, reports and checkpoints. Nothing checked the count, although it cannot change after the first start.

**Fix.** The first start refuses over 20,000 shards, and over 6,500 tasks per worker with one of `--max-workers` missing. A restore refuses only the former, since it does not know the workers.
6,500 is the most that a worker has recovered. Existing clusters start as before, and a deploy that adds chains is not checked.

**Test.** `InputErrorsIT.refusesMoreShardsThanTheWorkersCanRun`.
