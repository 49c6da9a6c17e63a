# HTTP writes waited for an unrelated worker

**Found by** an independent test of the clients. While a worker without any partition of the topic was paused, an HTTP producer stalled for 6.5 s, and up to 389 of its records were late.

**Cause.** Twice a second, a write first asked any worker for the partitions' owners, with a timeout of 3 s. The owners saw no stall, so they held no watermark.

**Fix.** A write waits 200 ms for that answer, and then uses the previous one, if that is at most 10 s old. A wrong owner or an unknown topic still makes it ask again. Refreshing only in the background would have
broken the promise that a setting applies within 2 s.

**Test.** `TopicWriterTest.writesToTheKnownOwnerWhileAWorkerDoesNotDescribeTheTopics`.
