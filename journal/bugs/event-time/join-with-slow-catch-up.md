# A join lost the pairs of a producer that caught up slowly

**Found by** the design of [a join's clock](../../decisions/blocked-producers.md), and shown by an independent test of the operators. After a pause of 12 s, a producer sent at 1.05 times its rate, and 7,622 of 26,000 pairs were found.

**Cause.** The end of a blocked producer's backlog cannot be seen, so it was assumed to gain a second in four.

**Fix.** `SlowBacklog` also counts the records that the producer owes at its usual rate. The backlog lasts until it has delivered those, or at most until it has gained a second in a hundred.

| Rejected | Why |
| --- | --- |
| Assume a second in a hundred for every producer | After an outage of 10 minutes, a join would keep 10 minutes of records for hours, although the producer had long caught up. |
| Add up all blocked time | Slow answers for over 1% of the time would make the lag grow without end. Only blocks of over 2 s add up. |

**Test.** `SendTimeTrackerTest.followsBacklogOfProducerThatCatchesUpSlowly`, which was expected to fail.

**Cost.** A blocked producer that had no backlog, such as a load generator that sleeps between sends, looks like the slowest one. The join then keeps records longer by up to the blocked time, for a hundred times that time.
Windows on the same topic pass an idle partition that much later. A parsed batch in the log has its record count, and a producer's clock four more numbers.

**What has no fix.** A producer that sends one small request at a time, and falls behind with every answer on time. A live feed at the rate of those requests sends the same bytes at the same times, for as long as one likes.
The first needs a retention without bound, and the second a bounded one, so any rule is wrong for one of them. Only the producer knows of its backlog.

Its lockstep with the answers is no evidence either. A closed-loop load generator has it without a backlog, and a partition sees only its own share of the requests. A longer retention for every such producer would cover a lag only up to that length.
