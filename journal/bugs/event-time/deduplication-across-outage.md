# An outage changes the result of `deduplicate` (open)

**Found by** reading, and shown by an independent test of the operators. Across a pause of 12 s, a duplicate that was sent 1 s after its original passed, and a record that was sent 9 s after its predecessor was dropped. The period was 5 s.

**Cause.** An id expires by the task's time, which goes on during an outage and stands almost still for a backlog. `inEventTime` is not affected.

**Test.** `EventTimeOperatorsTest.dropsDuplicateThatWaitedForPausedTask`, which is expected to fail.

**The attempt.** The stage compared send times, and kept them until its inputs had confirmed the end of their period, as a join does. A send time belonged to a whole batch. A batch that was held back
ended wherever its timestamps changed by a hundredth of the period, and each handoff on the way to the stage carried the time. The simulation's ordered seeds got a deduplication as the oracle.

| Guess | What happened |
| --- | --- |
| A stage without a confirmation can expire by the task's time. | That is also its state after resharding, and 7 of 40 seeds had a duplicate. Storing that it has had one fixed six of them. |
| A partition knows whether it has held a record back. | In seed 5000000022 a duplicate passed. A producer that one partition blocks delivers old records to the healthy ones too. Always trusting a right clock's timestamps fixed that. |
| The ids of an earlier release can expire by confirmations too. | Nothing asks for a confirmation of their deadlines, so they stayed, and dropped valid records. |

Two seeds still failed, each with a long outage and a resharding, and their causes were not found. In 5000000035 a duplicate passed, and in 5000000034 a record of a short-lived producer was late for its window.
So the change is not in the product. Its cost was not measured: it makes such a pipeline exchange confirmations, and run each producer's batch by itself.

| Rejected without a run | Why |
| --- | --- |
| Only expire by confirmations | A backlog's records would still count as simultaneous. |
| A longer time to live, by a fixed margin | It multiplies the state of a short period, and a longer outage still defeats it. |
| A time for each record within a chain | Every stage of every pipeline would copy it. |
