# Finding where the latency went

**Problem.** A third of a day's 10 s windows were late, and their causes were guessed from single runs. The only figure,
`latency_p99_ms`, was also false.

## The metric

A slice carried the oldest origin time of its block. With librdkafka's partitioner, the tasks of one chain exchange records in
every block, so one old time circulated for ever: 12,031 ms were reported while no record took over 564 ms. A slice now carries
the time of a random record, and within a chain only that of a producer's record. The highest of the workers' p99s also rises with
their number, so the leader now merges their histograms.

## Design

| Option | Verdict |
|---|---|
| Histograms of each wait, per worker | Nothing travels, but a slow branch without late outputs would be blamed. Not built. |
| A trace id in sampled records | It changes the logged records and the replay's checksums, and few inputs cause an alert. Not built. |
| One trace per block, passed on with one slice per target chain | Chosen. A block's records share their waits, and nothing is stored. |

A worker reports four traces a second: one each for the records up to p50, p90, p99 and the maximum, with the weight of that
stratum. The leader's work thus does not grow with the rate.

Tracing took 154 of 12,907 CPU samples of the workers' processes, or 1.2%, on twelve one-core VMs at 300,000 positions/s. That
excludes the encoding and the transfer of traces in frames.

| Planted | Diagnosis | Where |
|---|---|---|
| A stage that sleeps | `execution`, `stage 'sleep'` | `TracingIT` |
| A paused consumer | `consumer`, `slow_consumer` | `TracingIT` |
| Remote reads from an unavailable store | `state_read`, `cold_state` | `DiagnosisTest`, simulated |
| Two disks at 25 operations/s | `commit`, `disk` in one window. The next one, in which the cap ended, said `network` and named another node. | VMs |
| A process that takes half of the CPU | `queue`, `cpu_contention` | VMs |
| 10% loss and 100 ms of delay | `commit` on the right node in all four windows, with `network` in two | VMs |

## What failed

- **Sums of short stalls explain any wait.** A healthy worker's loop waits 100 to 200 ms a second for the CPU, and that was blamed for
  the lossy network. Contention now counts only above 400 ms a second, and collection and stolen time by their excess over the
  window's calmest second. Stolen time was still blamed wrongly once, so the status prints all figures beside the cause.
- **The longest wait is often an effect.** A late cluster throttles its producers, so their wait is named only if the cluster is on time
  or has had a failover.
- **The producer's wait is too low after an outage.** It counts from a batch's latest timestamp, and a batch can hold seconds of records.
  A window that ends before a silent node is fenced names a survivor.

## Ports in tests

`OperationsIT` once waited in vain for an HTTP port. It chose ports by binding port 0, and its nodes bound them seconds later, while
other nodes also listened on port 0. In 20,000 trials of that pattern, 201 had a collision, after which a node exits. The original log
is gone, so this is the likely cause. Ports now come from below the ephemeral range, and the chooser holds the UDP port of the same
number against other choosers.

## Seeing what clients see

Traces saw 77 of two days' 165 late windows, because a producer's wait counted from its batch's newest record. It now counts from a random one.
In a run on six VMs, the consumer had 13 late windows of 15, and the traces had the same 13. Their p99s differed by at most 10% in 13 windows, and by 11% and 32% in the others.
The four strata then became eight, since a stall that delayed under 5% of a second's records was nearly invisible.

A commit's wait was blamed on the replica that answered last. After a writer has left a slow replica, that is a healthy one of the next segment.
Resent entries now name the replica that was left.
