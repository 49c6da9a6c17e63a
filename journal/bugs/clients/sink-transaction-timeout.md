# A sink under a Kafka quota never committed

**Found by** an independent test of upgrades and restores. A transaction of 24 MB outlasted Kafka's transaction timeout, and each restart repeated it.

**Cause.** A transaction held a whole round of polls, up to 32 MiB, whatever rate Kafka accepted.

**Fix.** `SinkBacklog` starts with transactions of 16 KiB, doubles them while they are fast, and shrinks them to last 5 s. That also covers a slow link.
A timer around `send()` would not do, since the producer buffers 32 MiB without blocking. A longer timeout only moves the limit.

**Test.** `SinkBacklogTest`. With a real broker and a quota of 150 kB/s, the sink copied 24 MB exactly once in 171 s, without an exit.

**Cost.** A backlog takes about ten more transactions after each start. If Kafka's rate falls suddenly, one transaction can still time out; the sink exits, and its restart proceeds.
