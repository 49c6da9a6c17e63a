# After an election, two of five clocks expired all state

**Found by** an independent test of the coordinators. Two of five nodes were 2 hours ahead. After the second restart of the leader, 60 of 60 entries with a TTL of an hour were gone.

**Cause.** A leader took the median of the samples that it had, from the second on. Samples expire after 1 s, so a pause of two good nodes had the same effect.

**Fix.** An absent node may have any time. The lower bound is the time that a majority of all expected nodes has reached, and the upper one likewise.
The proposed fix, the median once a majority has reported, is not enough: the median of the first three can be one of the two wrong clocks.

A stricter simulation then failed: two paused standbys were fenced after 3 s, and the two wrong clocks were a majority of the rest. A node that has left now counts for another minute.

A process runs no task before it has bounds, so the rule alone would have stopped a cluster that restarts with most of its workers missing. After 3 s without a majority,
the leader therefore gives its own cluster time, or, if it has none, the earliest present clock. Neither moves a running node back.

**Cost.** Such a restart takes up to 3 s longer. For a minute after half of the nodes have left, the time follows no jump.

**Tests.** `ClockQuorumTest`, and `ClockJumpTest.minorityOfWrongClocksChangesNoOutputWhileOthersAreAbsent`.

**A regression of this fix.** With three of four nodes present, the bounds were the slowest and the fastest clock, and a restarted process takes the lower one. An independent test got HTTP records that were
two hours old. The lower bound is now the leader's own cluster time, as far as that lies within the bounds. `ClockQuorumTest.givesANewProcessTheClustersTimeAndNotThatOfTheSlowestClock` shows it.
