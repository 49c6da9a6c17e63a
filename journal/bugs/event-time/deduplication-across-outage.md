# An outage changes the result of `deduplicate` (open)

**Found by** reading, and shown by an independent test of the operators. Across a pause of 12 s, a duplicate that was sent 1 s after its original passed, and a record that was sent 9 s after its predecessor was dropped. The period was 5 s.

**Cause.** An id expires by the task's time, which goes on during an outage and stands almost still for a backlog. `inEventTime` is not affected.

**Test.** `EventTimeOperatorsTest.dropsDuplicateThatWaitedForPausedTask`, which is expected to fail.

**The first attempt.** The stage compared send times, and kept them until its inputs had confirmed the end of their period, as a join does. A send time belonged to a whole batch. A batch that was held back
ended wherever its timestamps changed by a hundredth of the period, and each handoff on the way to the stage carried the time. The simulation's ordered seeds got a deduplication as the oracle.

| Guess | What happened |
| --- | --- |
| A stage without a confirmation can expire by the task's time. | That is also its state after resharding, and 7 of 40 seeds had a duplicate. Storing that it has had one fixed six of them. |
| A partition knows whether it has held a record back. | In seed 5000000022 a duplicate passed. A producer that one partition blocks delivers old records to the healthy ones too. Always trusting a right clock's timestamps fixed that. |
| The ids of an earlier release can expire by confirmations too. | Nothing asks for a confirmation of their deadlines, so they stayed, and dropped valid records. |

Two seeds still failed, each with a long outage and a resharding. In 5000000035 a duplicate passed, and in 5000000034 a record of a short-lived producer was late for its window.
So that change was not merged. Its cost was not measured: it makes such a pipeline exchange confirmations, and run each producer's batch by itself.

| Rejected without a run | Why |
| --- | --- |
| Only expire by confirmations | A backlog's records would still count as simultaneous. |
| A longer time to live, by a fixed margin | It multiplies the state of a short period, and a longer outage still defeats it. |
| A time for each record within a chain | Every stage of every pipeline would copy it. |

## The second attempt

Seed 5000000034 was [an earlier bug](new-producer-held-back.md) of the windows. In seed 5000000035 the test was wrong: its feeds stopped within a second, and sent the rest of it 147 s later.
Commits `be5b37b0` and `d95411f0` then passed the case and 210 new seeds. A record said whether its send time was known, and two records were compared by their arrivals unless both were.
A record took 5.1 to 6.4 µs instead of 3.1 to 4.1, in three runs each that did not alternate. Expiring ids by a join's confirmations had cost more, since those stand still for a producer that is always blocked.

**It was reverted.** Within half an hour, an independent test of the fix found three wrong results in live traffic, for which 0.4.0 is exact. They are worse than the bug, which needs an outage longer than the period.

| Trigger | Effect | Cause, by reading | Proposed fix |
| --- | --- | --- | --- |
| A producer's clock is 10 s slow, and a worker fails. Without a fault, 1.5 s suffice for a period of 1 s. | 92 of 497 and 155 of 490 valid records were dropped; without the fault, every duplicate passed. | Any timestamp after a stall's start counted as a send time, and a lag of up to 2 s as a right clock. | Add the producer's usual lag to its timestamps. |
| A new producer sends timestamps of an hour ago, soon after a failover or a start. | 165 of 300 ids passed twice. | Its recovery moved the partition's hold an hour back. | Never let a backlog start before the stall. |
| Only one of two records has a send time, and a handoff is delayed. | 19 and 46 ids passed twice. | The time of the deduplicating task was compared with an arrival at the topic. | Carry the arrival beside the send time. |

The simulation's oracle had only producers with right clocks. A third attempt should add wrong ones first. It cannot cover a backlog that a new producer sends to a healthy partition (seed 5000620058): a slow clock sends the same bytes.
