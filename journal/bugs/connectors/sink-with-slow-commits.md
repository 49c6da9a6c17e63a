# A sink with slow commits crawled

**Found by** an independent trial. A `TransactionalSink` whose commits take 5.1 s at any size copied 13,070 of 100,000 records in 90 s. One that writes a file per batch wrote 411 files for 1,121 records.

**Cause.** Writes were sized to take 5 s, so a fixed duration looked like a slow link, and they stayed at 16 KiB. No sink could ask for fewer writes.

**Fix.** If a small write is slow, the next has 1 KiB, and its duration counts as fixed. Only the rest is held to 5 s. That needs no change of a plugin. A sink can also return a `WritePolicy` with a size and an interval.

**Rejected.** Taking the shortest write so far for the fixed duration. On a link of 2 kB/s that is the first write's 8 s, and the next would take 16 s.

**Test.** `WriteLimitTest`, `SinkLaneTest.writesOncePerIntervalOfItsPolicyUnlessItIsBehind`.
