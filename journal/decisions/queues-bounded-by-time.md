# Queues bounded by time

## Problem

An inbox of 1 MiB and an outbox of 4 MiB are milliseconds of a cheap stage, and minutes of a costly one.

Each row is one run on one machine with three workers. The second stage waits 1 ms per record, so the cluster completes about 2,550 records/s.
One default Java producer offers 9,000 a second for 20 s.

| Variant | Last output after the last acknowledgement | Time for all records |
| --- | --- | --- |
| Bytes only | 50.9 s | 71.2 s |
| An inbox limit, and each channel blocks its task while its own target is overloaded | 4.8 s | 83.5 s |
| That, with an inbox limit twice as high and a slow start after each block | 10.0 s | 95.5 s |
| The whole task throttles, for 20 s after the overload, and takes that along in a migration | 0.6 s | 72.8 s |

## Why the state must last

A throttled producer has a backlog of its own. Whenever a limit lapsed, that backlog filled the queues within a few ticks: 38,000
acknowledged records in the third run. A channel forgot its overload after 3 s without a refusal, and whenever either end moved.

## Rejected

- **A limit that always applies**, such as twice the recent throughput, delays every step of the load by several ticks. The limits apply only after a task has fallen behind.
- **The age of the oldest slice** does not tell a slow target from a dead one, whose backlog must not stop the other keys.

The first half second of a flood is still bounded only by bytes.

## One slow task stalled the whole shuffle

In a full day on VMs, a scoring task moved to a new JVM, and paused for 0.7 s. Four in five input partitions were then late for five seconds, half of them by over a second, on workers whose load had fallen to 0.3.
That happened three times in half a minute. An earlier overload had left the sources throttling, so *any* refusal blocked them, and each refusal prolonged that state. Their input window
then fell by a factor of four per tick, down to one record, and took 36 ticks to admit a tick's input again.

The figures are the longest delay of records that the slow worker does not process, in a simulation with four workers. One processes a quarter of its records for a while.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| The window falls only to the recent throughput | Slow for 8 s | 7.2 s | 2.8 s |
| A measurement of under 3 s needs a proportionally longer drain time | Slow for 2 s | 0.9 s | 0.4 s |
| Only the overloaded task's refusals block, and producers wait only for it | Another worker is slow for 0.7 to 2.5 s, after an overload | 0.9 to 2.9 s | 0.2 s |

The first two rows had records at the wrong partition, which pass through the slow worker. With costs on all workers, delays of 4 to 15 s remained with and without the changes, for a reason that was not found.

**Cost.** The first seconds of a flood queue 10 to 20% more. Later, an overload of 2 to 6 times the capacity queued at most 1.8 to 6.9 s of work, against 1.9 to 3.1 s, at the same throughput of 0.97.

**Failed:** a hold time for each channel. Refusals by one task are rare once producers wait, so the holds lapsed one by one, and 7 s of work were queued again.

**Open.** When a stage becomes 10 to 20 times too slow at once, the simulation queued minutes of work, also before these changes. The target's inbox then frees whole blocks of seconds, and the same senders always take that room.
A channel that is never admitted looks like one to a failed task, so its sender stops throttling.
