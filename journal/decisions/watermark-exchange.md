# Watermarks leave the handoffs

**Problem.** A watermark was a handoff from each task to each reader, five times a second. With 640 shards the p99 was
seconds, and with 4,000 the cluster did not start. And timeouts decided when a stage could pass an idle partition. A cut
link between two workers made about 100 ordered records late, since the leader saw no outage.

## Transport

Only the first and the last option were built and timed.

| Option | Cost per interval | What goes wrong |
| --- | --- | --- |
| Handoffs | A slice, a log record and a channel per pair of tasks | The problem above. |
| One entry per sender in each frame, with each channel's sequence number | Messages per pair of workers | The sequence numbers, and each reader's merge, still grow with the pairs of tasks. |
| Publish after the acknowledgements, to all workers | Messages per pair of workers | With 1,000 workers, each sends 10,000 messages a second, which the relays exist to avoid. |
| The same, through the leader's heartbeats | No new message | Windows stop without a quorum. |
| The same, through one worker | Two messages per worker, and at most one block per task | Chosen. Two more hops. |

Waiting for the acknowledgements turns an order on a channel into a fact: "the records before this watermark are in
their targets' logs". It holds for every later owner of a target. So migrations, failovers, relays and backups needed no
change, and the aggregator has no stored state and no election.

## Confirmation

The [connectors' rule](source-watermarks.md) now applies to every sender: an advance past an idle one is a candidate until
that one confirms a later time. This replaced the outage hold with its 5 min limit, the repeated watermarks, and three
comparisons between idle branches. They remain only for the replay of old logs.

Periodic heartbeats would keep an idle cluster logging and checkpointing, and make `TestDriver.advanceTime` take a block
per 100 ms. So the summary carries the earliest time that any task waits for, and sources log empty blocks only from then on.

## Measurements

Two keyed chains, 5,000 records a second over 100,000 keys from one producer, open loop, 30 s after a 45 s warm-up. Three
one-core workers on a shared virtual machine whose other cores were busy. One run each, so trust CPU and bytes over latency.
Every run had all its outputs, and no wrong count. The timer delay is from a timer's time plus the disorder to its output in the
second chain, and includes the wait for the slowest partition's next record.

| Shards | Commit | Event time | p99, ms | CPU per record, µs | Checkpoints, kB/s | Median timer delay, s |
| --- | --- | --- | --- | --- | --- | --- |
| 64 | `7cd95514` | none | 121 | 85 | 286 | |
| 64 | `7cd95514` | handoffs | 122 | 166 | 246 | 0.59 |
| 64 | `79e33206` | exchange | 128 | 114 | 288 | 0.72 |
| 640 | `7cd95514` | none | 142 | 151 | 334 | |
| 640 | `7cd95514` | handoffs | 6,566 | 548 | 2,971 | 6.8 |
| 640 | `79e33206` | exchange | 139 | 176 | 415 | 1.3 |
| 640 | `b610d616` | exchange | 147 | 183 | 525 | 1.3 |
| 4,000 | `79e33206` | none | 675 | 437 | 671 | |
| 4,000 | `79e33206` | exchange | 22,934 | 520 | 1,002 | none fired |
| 4,000 | `b610d616` | none | 387 | 399 | 1,305 | |
| 4,000 | `b610d616` | exchange | 587 | 483 | 1,699 | 5.3 |

`b610d616` has the fixes below, and a clock per producer. That 4,000 shards with handoffs do not start is from an earlier trial.
With few shards, the exchange delays timers: at 64, the second slowest of about 150 took 1.3 s instead of 0.8 s.

## Wrong guesses

| Guess | What happened |
| --- | --- |
| A target that is down may hold back all readers, since it usually is a source too. | One stopped task of a later chain kept every window open. Senders now also publish a report that excludes the targets that lag. |
| A migration leaves only a short gap in the reports. | With 4,000 shards, the planner kept moving tasks, and a gap lasts at least one interval, there 1.6 s. That may be why the first run fired no timer in time; its leader was also saturated. The aggregator now keeps a task's last report for 5 s. |
| The exchange caused the p99 of 20 s at 4,000 shards. | The planner had over a third of the leader's samples, for scanning a report twice per task. Watermark code had a few percent. |
| The window workload would catch a watermark that skips the acknowledgements. | It took 264 seeds of that workload, since records rarely wait longer than the exchange takes. With a check under backpressure, the 31st ordinary seed fails. |
| All skewed senders of a link can share one range. | A backlog would then be skipped with a wrong clock, or wait for it. They share a range per minute of event time. |

## What remains

- Each task still runs a block for a new watermark, also without a due timer. The interval grows with the task count for that reason.
- A confirmation compares the clocks of two workers, so the disorder must cover their difference.
- A reader that is down for a whole period in which all partitions are idle does not see it, and so does not wait for the others when the first resumes.
- A stopped task of the first key still keeps all windows open, since producers wait for its acknowledgements.
- The aggregator was not measured beyond three workers.
