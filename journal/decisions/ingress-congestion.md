# A saturated worker lost most of its throughput

## Problem

Fourteen one-core VMs held 600,000 positions/s at a load of 0.35. After a step to 1,000,000, one worker saturated, and p99 stayed near 10 s for 80 s, until the next step.
On six VMs, a worker admitted 250,000 records/s just before it saturated, and 60,000 five seconds later. Its traffic stayed at 30 to 50 MB/s.

Sixteen backlogged producers have 32 MB in flight to a worker. Its tasks queued 1 MiB each, which took over the recommended `request.timeout.ms=1500`. So each producer reconnected
about every 1.7 s, and resent everything. A refused batch was resent too, after 20 ms. On a VM, a received byte costs about 15 ns, so the repeats took the core from the tasks.

**Wrong guesses.** I first blamed cold state after the moves, since the late tasks had just moved and their traces named it. Then I blamed batches that run again after a miss.
A recording of the reports showed the bytes per record at once, and a fixed placement collapsed as well.

## Runs

Four one-core VMs, 36 shards placed evenly, 16 producers, and 15 or 20 s at three times the base rate or more. The figure is the mean of the admitted records/s from 5 s into the overload, while every worker had a backlog.
Each cell is one run, on hosts that were busy and varied. The first three runs used the same machines.

| Variant | Records/s |
| --- | --- |
| Before. The first 5 s had 580,000. | 265,000 |
| Before, with `request.timeout.ms=30000`, so only refusals repeat | 420,000 |
| Before, with `max.request.size=140000` | 460,000 |

Two other clusters then ran both builds side by side, and exchanged them. Each had one slow machine, whose later chains held the others back.

| Cluster | Before | After |
| --- | --- | --- |
| A | 330,000 | 420,000 |
| B | 210,000 | 345,000 |

The gains of the two changes were not measured separately.

## Options

| Option | Verdict |
| --- | --- |
| **A saturated worker's task admits a third of a second of batches** (`BacklogLimit`) | Chosen. An answer then precedes the timeout. Alone, it would turn timeouts into even more refusals. |
| **Its refusals carry a `throttle_time_ms` that spaces retries out to 2 MB/s** (`RetryThrottle`) | Chosen. It needs no estimate of the capacity: without refusals, nobody pauses. |
| Throttle acknowledged requests too, to the measured throughput | Not built. It would waste less, but a watermark waits only for producers that a task has refused or delayed. That also caps the pause at 1.5 s. |
| Refuse in the gateway, before a batch is decoded | Not built, for the same reason. |
| Throttle on any worker | Rejected. One stopped task would pause all partitions of its connections. |
| Recommend a smaller `max.request.size` | Rejected. It also limits the size of a record. |

## What is left

A saturated worker still receives about 1.5 times the bytes that it needs. A worker that only waits for later chains is not throttled, and receives as much as before.
librdkafka was not measured.
