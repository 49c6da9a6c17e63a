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
