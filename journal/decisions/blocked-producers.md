# A join's clock stands still for a blocked producer

**Problem.** A join [evicts by confirmation](join-confirmations.md), and a partition took its producers' timestamps for their send times. A client that blocks stamps
its records late, so it always looked current.

Each run sent the same live feed of 1 KB records, 600 a second, to both inputs of a join with a `within` of 5 s, on `ebb local`. One input had a slow stage. Each cell is one run.

| Producer | Stage, per record | Records | Pairs before | First attempt | Final |
| --- | --- | --- | --- | --- | --- |
| `ebb produce` | 6 ms | 6,000 | 1,488 | 1,194 | 6,000 |
| `ebb produce` | 3 ms | 9,000 | 2,502 | 2,582 | 9,000 |
| `ebb produce`, with `trackEventTime` on the timestamps | 6 ms | 6,000 | 1,019 | not run | 6,000 |
| Java, with a buffer of 300 KB | 6 ms | 6,000 | 951 | 4,173 | 6,000 |
| Java, with a buffer of 300 KB | 3 ms | 9,000 | 2,439 | 2,404 | 9,000 |
| Java, `flush()` per 100 records, with `trackEventTime` | 6 ms | 6,000 | 1,000 | 2,975 | 6,000 |

In each final run, two later records that were 9 s apart did not pair.

## Options

Only the last was built. The others were compared by what they get wrong.

| Option | What goes wrong |
| --- | --- |
| Advance only by the time from an answer to the next batch | Nothing ends that: a live client always has a request in flight, so the lag would stay for good. |
| Stop a partition's clock during each stall, and recover at a fixed rate | Recurring slow calls make the lag grow without bound, also for producers that never block. |
| Advance by the record count over the usual rate | An overload mostly starts because that rate has risen. |
| Take a fall of the throughput for the end of the backlog | Noise would then lose pairs. |
| Count a task's utilization as a stall | A healthy stream at 75% looks like a blocked client. |
| `SendClock`: count the gaps in a producer's timestamps that coincide with its stalls | Chosen. |

A producer that never blocks has no such gaps, and is current as soon as its timestamps are. The end of another's backlog cannot be seen, so it is assumed to gain a second in four,
and more if it pauses. A slower one is [judged by its record count](../bugs/event-time/join-with-slow-catch-up.md).

## Wrong guesses

| Guess | What showed it | Change |
| --- | --- | --- |
| An overload delays answers by over 500 ms. | The first attempt above. A pipe gives `ebb produce` 64 KiB per request, and Java has five batches of 16 KiB in flight. At 6 ms per record, that is 384 and 480 ms. | An answer counts as delayed after 250 ms, as in `throttled_batches`, or behind a full or throttled queue. `ebb produce` reads ahead, so a backlog enlarges its requests. |
| A producer whose timestamps lag is not blocked. | With a full buffer, the lag is constant while the backlog grows. | Its send time stands still until the buffer is empty. A forwarded feed can look the same, so without stalls that adds at most 10 minutes. |
| A worker that logs blocks can be reached. | Seeds 5000000040 and 5000900058 lost 12 and 3 pairs: the clients were cut off for 3 s before the worker was fenced. | A partition whose stream of batches stops confirms nothing for 5 s, and a failover in that time counts from its last batch. |

## What cannot be decided

A client that waits for each answer, limits its requests, and is answered within 250 ms sends the same as a live one at that rate. Its backlog stays unknown.

If every answer to a blocking producer is late for hours, the join keeps all records of those hours. No bound is right, since the producer's rate is unknown.

## Cost

A chain that tracks event time and feeds a join keeps a second set of clocks. Speed was not measured.
