# A source showed `running` while a Kafka partition had no leader

**Found by** a check of the code against Kafka's protocol.

**Cause.** The fetcher only asked for new metadata. No fetch failed, so the partition had no problem, and its lag stayed old.

**Fix.** Such a partition is `retrying`, and the status names it.

**Test.** `KafkaSourceTest.reportsAPartitionWithoutALeaderUntilItHasOne`.
