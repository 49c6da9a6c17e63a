# Faults on 133 workers

## Questions for the VMs

One machine cannot run 133 workers under load, and a cluster of up to 121 has a grid of two dimensions, not three. So these need 133 one-core VMs.

1. Is a run with power losses, partitions, pauses and an outage of the store exact, does it fence only the nodes that had a fault, and does it need no operator?
2. Why did 133 workers have twice the p99 of 100 at one rate? Counts just above and below 121 separate the grid from the machines.
3. Do the fixes hold on the same machines?

A full day on 36 workers, with no other cluster beside it, separates the hosts' noise from [the last changes to the planner](the-day-on-time.md).

## The runs

Both had 133 one-core workers, three coordinators, six store machines, 59 GB and 1,000,000 positions/s. Both were exact, over 993 and 853 million positions, and needed no operator.
The first had the benchmark's two requests in flight, and the second five. Each figure is the highest p99 of a 10 s window.

| | `46cf243c`, before the fixes | `06c4a3f4` |
| --- | --- | --- |
| Steady: the median window; late ones | 391 ms; 8 of 9 | 242 ms; 2 of 10 |
| Three workers lose power | 1.0 s | 0.8 s |
| Four are cut off for 20 s | 3.3 s | 2.8 s |
| One is paused for 10 s | 2.9 s | 1.1 s |
| One's outgoing packets are lost for 15 s | 3.5 s | 0.8 s |
| The store hangs | **29 s**, the whole outage | 1.6 s in 50 s, with a worker's power loss |
| The leader loses power | 0.6 s | 0.3 s |
| All nodes lose power | 82 s | 47 s |
| Healthy workers that were fenced | **One**, for a broken link to a worker that had been cut off | None |

A fault's delay depends on whether its worker has an input partition, so single rows say little. The store's outage and the fence have causes and fixes, in [runs on two disks](runs-on-two-disks.md) and [the detectors](../bugs/coordination/load-fenced-healthy-workers.md).
Neither run fenced a worker under the bulk load, so the release's seven false verdicts did not recur even before the fix.

After the second run's full power loss, all tasks ran again within 46 s, of which 10 were the outage. Its last minute had windows of up to 2 s, in which the hosts stole up to 95% of single workers' seconds.

## Why 133 workers are slower than 100

| Workers | Requests in flight | State | p99 of the steady windows, ms |
| --- | --- | --- | --- |
| 133 | 2 | 59 GB | 276 to 737, median 391 |
| 123, a grid of three dimensions | 2 | 59 GB | 311 to 403, median 344 |
| 120, two dimensions | 2 | 59 GB | 307 to 456, median 353 |
| 133 | 5 | One leg | 227 to 321, median 286 |
| 100, in the same run | 5 | One leg | 219 to 251, median 230 |
| 133, on other machines | 5 | 59 GB | 232 to 756, median 242 |

**Wrong guess: the relays' third dimension.** 123 and 120 workers do not differ. The cluster's own p99 was about 150 ms, and late traces had waited about 220 ms in their producer.
With an ingress chain, an acknowledgement awaits a handoff, so two requests in flight leave no slack, and each stall of a worker queues records in all producers. Five requests remove most of that.

What remains of the difference is probably the machines. A scale-in releases the slowest ones, and with 133 workers one stalled machine already has nearly 1% of the alerts. No run separated that from the count.

The run on 1,000 machines was not made, since 133 did not hold 300 ms in every steady window.
