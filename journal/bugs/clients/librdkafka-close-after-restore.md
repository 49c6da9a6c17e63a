# A librdkafka consumer blocks in `close()` after a restore with fewer shards

**Found by** an independent test of restores. It repeats with 6 of 6 consumers that use `assign()`, from four shards to two, with and without automatic commits.

**Cause.** The client's log shows that it has closed the consumer, and has no request pending. `rd_kafka_destroy` then waits for two broker threads that still have a reference, and
the removed partitions are never destroyed. The changelog of librdkafka 2.1.0 lists a fix for such a leak (#4187). That version was not run.

**No fix in Ebb.** The metadata would have to list the removed partitions for ever, also to new consumers.

**Test.** None is automated.

**Cost.** None, since no code changed.
