# An outage changed the result of `deduplicate`

**Found by** reading, and shown by an independent test of the operators. Across a pause of 12 s, a duplicate that was sent 1 s after its original passed, and a record that was sent 9 s after its predecessor was dropped. The period was 5 s.

**Cause.** An id expired by the task's time, which goes on during an outage and stands almost still for a backlog. `inEventTime` was not affected.

**Fix.** The stage compares send times, and keeps them until its inputs have confirmed the end of their period, as a join does. A send time belongs to a whole batch (`SendTimes`). A batch that was held back
ends wherever its timestamps change by a hundredth of the period, and each handoff on the way to the stage carries the time. It takes effect at feature level 5, and the ids from before that still count.

A timestamp may be an event time, or come from a wrong clock. So a record also says whether its send time is known, and two records are compared by their arrivals unless both are.

| Rejected without a run | Why |
| --- | --- |
| Only expire by confirmations | A backlog's records would still count as simultaneous. |
| A longer time to live, by a fixed margin | It multiplies the state of a short period, and a longer outage still defeats it. |
| A time for each record within a chain | Every stage of every pipeline would copy it. |
| One marker per block and target | A block's handoffs can leave in several slices, or with later blocks. |

**Tests.** The simulation's ordered seeds deduplicate under all their faults. `SendTimesTest` has backlogs, wrong clocks and event times as timestamps. `EventTimeOperatorsTest` has a paused task, and ids from before the upgrade.

| Wrong guess | What happened |
| --- | --- |
| A stage without a confirmation can expire by the task's time. | That is also its state after resharding, and 7 of 40 seeds had a duplicate. It now stores that it has had one. |
| A partition knows whether it has held a record back. | In seed 5000000022 a duplicate passed. A producer that one partition blocks delivers old records to the healthy ones too, so a right clock's rising timestamps always count. |
| The ids of an earlier release can expire by confirmations too. | Nothing asks for a confirmation of their deadlines, so they stayed, and dropped valid records. |
| A timestamp is a send time if the partition has not confirmed it. | Found by reading. A join's clock takes a delayed feed for a backlog, so a record and its duplicate could be judged differently without any fault. |
| Ids can expire by the same confirmations as a join's records. | Those stand still for a producer that is always blocked. In the closed-loop benchmark the ids piled up, and a record cost 6.6 to 7.1 µs instead of 3.1 to 4.1. A topic that feeds no join now confirms by its timestamps alone. |
| Seed 5000000034 showed a fault of this change. | It was [an earlier bug](new-producer-held-back.md) of the windows. |
| So did seed 5000000035. | Its feeds stopped within a second for a backup, and sent the rest of that second 147 s later. The stage had rightly forgotten the original. The feeds now stop between two seconds. |

**Cost.** A pipeline that deduplicates exchanges confirmations, and runs each producer's batch by itself. A handoff on the way has eight more bytes, and so has an id. After an upgrade, a new id costs a second lookup.
`ebb bench records --stage deduplicate --warm-up 20s --duration 6s` took 5.1 to 6.4 µs of CPU per record, against 3.1 to 4.1 before: three runs each, on three CPUs of a shared machine, not alternated.
Its producers queue for a second or two, so its ids stay for 7 s instead of 4. After a failover, ids stay for up to 72 s longer. A producer whose timestamps have been current, and then rise behind its clock, is deduplicated by those.

## What is left

In seed 5000620058, one partition blocked an application, which then sent its backlog through a new producer. The healthy partitions had seen no stall and did not know that producer, so they took its records for simultaneous, as before the fix.
A new producer with a slow clock, or with event times as timestamps, sends the same bytes, and must be judged by arrival. So the simulation's deduplication omits the feeds that replace their producers,
and `SendTimesTest.comparesTheOldTimestampsOfANewProducerWithoutAStall` is expected to fail.
