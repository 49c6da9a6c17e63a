# Ticks, and a worker's fixed cost

## Problem

On one-core VMs a worker was 0.37 busy at almost no load. Half of that was the machines' user-space tunnel, which
handled 1,580 packets a second, one at a time. Each worker ticked at its own phase, each receipt had a timer and a
packet, and the log writer woke 50 times a second.

## Method

`benchmarks/measure-machines` with twelve one-core AMD EPYC VMs, 16 Java producers, 400,000 trucks with one leg, and the light
profile. Cores are the sum over whole machines, stolen time included, 1 to 6 minutes after the start. Each row is one run with every
answer checked. The hosts were shared, and stolen time alone varied from 0.05 to 0.5 cores, so smaller differences between runs
mean nothing. Their speed varied too.

## What each change gained

In the first three rows, each producer wrote to a sixteenth of the partitions. In the others it wrote to all.

| Change | Shards | Interval | Cores at 5,000/s | At 600,000/s | Internal packets/s per worker at 5,000/s | Internal bytes per event at 600,000/s |
| --- | --- | --- | --- | --- | --- | --- |
| Release 0.1.0, even placement | 144 | 55 ms | 4.44 | 8.45 | 917 | 77 |
| Common ticks, receipts in frames, no timer for a healthy log, compact and compressed frames | 144 | 75 ms | 3.21 | 7.97 | 549 | 69 |
| Fewer shards, and so fewer producers per worker | 24 | 75 ms | 2.46 | 5.88 | 457 | 62 |
| Producers that write to all partitions, and are paced | 72 | 70 ms | 3.25 | 7.23 | 534 | 71 |
| Nine workers for the source, two for scoring, one for the rest; also bundled checkpoints and packed columns | 72 | 69 ms | 1.96 | 5.24 | 349 | 69 |
| The planner's own placement and interval, with narrow chains (below) | 72 | 69 ms | 2.97 | 6.43 | 440 | 72 |

The changes of the second row were not measured one by one. The longer interval explains a fall to 672 packets, and the receipts the rest.

### Narrow chains

With common ticks, each further chain costs a record a whole interval. A chain on few workers can commit again halfway at little cost.
One run at 600,000/s with chains on separate workers switched between three settings. Latencies are of the median 10 s window.

| Setting | Cores | Alert p50 and p99 | `low_score` p50 and p99 |
| --- | --- | --- | --- |
| One commit, 69 ms | 5.24 | 166, 243 ms | 234, 291 ms |
| Narrow chains commit twice, 70 ms | 5.36 | 123, 199 ms | 148, 224 ms |
| The same, 90 ms | 4.85 | 163, 251 ms | 192, 282 ms |

Stolen time was 0.09 cores higher in the last two. Commits at every half tick on all workers were not built: by the costs below, they
would cancel the gain from the longer interval.

### Shards

Eight workers for the source, three for scoring and one for the rest, at 80 ms and 600,000/s: 6.35 cores with 144 shards, and 5.38 with 24, or 18% more.
Internal bytes per event were 76 and 67. In both runs the busiest machine was 0.7 busy, and some windows had a p99 of up to 380 ms.

## Distance to the floor

A C program that does only a worker's I/O, with all traffic in bursts, takes 0.08 to 0.11 of a core at 55 ms, and 0.05 to 0.07 at 99 ms.
At 5,000/s and 69 ms, a worker takes 0.16 on average with chains on separate workers, about twice that, and 0.25 with the planner's placement. Estimated from the runs' thread times and packet counts:

| Part | Share of a core at 70 ms |
| --- | --- |
| 16 producers, at three packets each per tick | 0.10 on a worker with a source task |
| The log: 16 packets and three synced writes per tick | 0.045 |
| A link between two workers, in one direction | 0.0025 at each end |
| The machine's own daemons, and the compilers | 0.03 |

A further event costs about 5.5 µs, of which 3 to 3.8 are on the loop. In a profile of a saturated worker, the stages and their state were
68% of the loop, zstd 10%, and receiving, releasing and sending frames 7%. So 600,000/s on 4.0 cores would need cheaper stages too.

## What did not help

**Sending differently.** A C program sent 2 kB to each of 11 peers every 75 ms, on twelve VMs for 6 s per variant. Medians:

| Variant | Busy |
| --- | --- |
| No traffic | 0.011 |
| A connection per direction | 0.050 |
| One connection for both directions, which should carry TCP's acknowledgements | 0.058 |
| Delayed acknowledgements | 0.063 |
| All sends in one `io_uring` call | 0.050 |
| Nice -10; `SCHED_FIFO`; `SCHED_BATCH` | 0.056; 0.067; 0.060 |
| Reading only at the tick | 0.054 |
| Five peers | 0.031 |

Only the number of packets counts. So links kept their own connections, and the log replica its own thread.

**Numbering a source's blocks instead of each channel's slices.** The guess was that slices dominate with many shards. With 144 shards,
receiving, releasing and sending frames took 14% of the loop, compression and system calls included. A block's number cannot show a gap
without the previous one per channel, and logs of 0.1.0 must yield their old slices, so there would have been two protocols. The slices
became cheaper instead: a header holds only what differs from the last, an idle channel is one object, and positions are arrays. Work is bounded by the
records, as no slice is empty. A snapshot still has a few bytes for each channel in use.

**Compressing an entry whole.** On a recorded log it gave 29.1 bytes per event, against 29.2 in parts of 32 KiB, and each task's recovery
would read the whole log. No other zstd setting saved bytes worth its time, or time worth its bytes.

**Compressing handoffs by position.** From 22.2 bytes per record, zstd made 9.7, transposed bytes with zstd 13.6, and extracting the varying bits 14.3.
The sample was from a run's first seconds, when digests repeat.

**Logging only the order of handoffs** was not built. It would save about 24 of 70 bytes per event, and an estimated 4 to 6% of the CPU. But a
source would keep its slices until the target's checkpoint: about 6 MB per task at the peak, in each checkpoint and each migration's pause.

**JIT settings.** The default inlining limits, and earlier profiling, each on four of twelve workers, changed the loop's time by less than 2% relative to the tunnel's.

## What was wrong

- A receipt within a frame travels on another connection than the link's refusals, and can overtake one. It now counts them.
- It can also outlive its link. A closed link had dropped its frames but still took new ones until the next tick, and a late receipt freed
  those. The simulation found it in the 27th seed. Both are now in the `channel` model, and among the planted bugs.
- Each relay hop first had one turn per tick, so that a commit of over a quarter interval would have cost a whole one. Late frames now catch up.
- Receipts return against the order of the turns, at a tick per hop. On 200 machines producers waited for them, so prompt ones now go forward too.
- A whole relayed path was meant to fit into one interval. On busy workers it does not: frames arrive just before the tick, so their processing
  delays the commit, and a chain in the middle of a path costs two intervals. So relays now start above 36 workers, instead of 16. With chains on
  separate workers, the busiest then has about as many links as a grid would give it. That limit is computed, not measured.
