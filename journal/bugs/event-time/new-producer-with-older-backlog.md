# A join misses pairs of a new producer whose backlog predates a stall

**Found by** seed 5000900013 of the ordered feeds, on `844ec895`: 93 pairs were missing. I first blamed an overload that followed a resharding. A trace of each task's confirmed time showed that
the pairs were lost 14 s before that overload.

**Cause.** The restored cluster met a new producer whose first record was 28 s older than the backup. It took those 28 s for the offset of the producer's clock,
and so confirmed send times 28 s ahead of what the producer had delivered. The join evicted the other input's records meanwhile. A failover during a restarted application's backlog does the same.

**Fix.** One batch cannot tell a backlog from a slow clock, so a producer that is first seen after a stall confirms only its records' own times. A slow clock gains nothing on the task's time, which ends that wait after 2 s.
Assuming a correct clock for *every* producer would need no stored field, but each stall would then hold a join for up to 12 s longer if one producer always lags.
