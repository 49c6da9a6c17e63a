# The day on half the machines

## Problem

Release 0.5.0 ran the [full day](../../docs/reference/full-load.md) in 5.13 core-hours, against a limit of 1.25, with 25 of 144 windows late. Its workers were idle for 46% of the time.
The goals are 2.5 core-hours, and at most three late windows, of which none is over 500 ms.

## Questions for the VMs

The planner's synthetic cluster and one machine have neither the tunnel's cost, nor 59 GB of remote state, nor machines of different speeds. The pool has 24 workers instead of 36, which is twice the expected peak.

1. How many workers does the new count control take for the night and the ramp, and which windows are late then? One day, early enough to act on.
2. What do the corrections and the new data path gain? Further days, one at a time, each with a new seed.

## The method

Each run has the command of the full day, and one-core AMD EPYC VMs. **These were of the Zen 3 generation, and slower than those of [the runs with fixed workers](shards-per-chain.md):** 0.5.0 did not run on them, so its figures compare only roughly.
`benchmarks/summarize-day` made the tables. Their last six columns are percent of the allocated time, from samples of all threads every 5 s. Their latencies are from a sample of the alerts.
The limit is [1.25 core-hours](where-the-time-goes.md#the-limit).

## The first day: 4.17 core-hours, 92 late windows

It had few shards for later chains, typed columns, rows by address, the shedding of tasks, and a count control that aimed at the noise's limit of 0.70 to 0.77. Three workers had a profiler, and all an event log. Seed 71011 was exact.

| Phase, until second | Workers | Core-hours | p50; p99, ms | Late | Moves | Loops | JIT, GC | Network, other | Log, files | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Night, 240 | 3 to 5 | 0.26 | 124; 966 | 13 of 24 | 43 | 30 | 7 | 22 | 7 | 6 | 28 |
| Ramp, 420 | 5 to 24 | 0.87 | 122; 585 | 10 of 18 | 148 | 26 | 9 | 20 | 5 | 3 | 37 |
| Peak, 540 | 16 to 24 | 0.68 | 133; 597 | 11 of 12 | 137 | 33 | 4 | 19 | 5 | 5 | 34 |
| Midday, 960 | 9 to 16 | 1.49 | 144; 5,528 | 35 of 42 | 365 | 36 | 5 | 21 | 5 | 5 | 28 |
| Evening, 1,440 | 4 to 10 | 0.87 | 126; 595 | 23 of 48 | 148 | 34 | 3 | 20 | 6 | 3 | 34 |
| **Day**, 1,440 | 3 to 24 | 4.17 | 133; 3,085 | 92 of 144 | 841 | 32 | 5 | 20 | 5 | 4 | 32 |

| Moves | Duration: half; 90%; last, ms | Handover |
| --- | --- | --- |
| 248 of a source task elsewhere | 7,235; 16,700; 32,078 | 50; 102; 206 |
| 528 of a source task to its standby | 159; 2,465; 12,854 | 63; 105; 204 |
| 65 of later chains | 119; 744; 1,959 | 44; 91; 153 |

The worst window had 13.4 s, and the longest pause 385 ms. The ramp reached the pool's limit of 24.

**Wrong guess: that workers can run at 0.75 if they shed tasks.** Windows were on time up to a mean load of 0.66, and late from 0.72. A queueing model on recorded noise had predicted 1.5% of late windows at 0.70.
The recorded noise lacked a cliff. On every machine, stolen time grew with the machine's own load:

| Busy, stolen time included | Up to 0.68 | 0.78 | 0.87 |
| --- | --- | --- | --- |
| Stolen | 0.01 | 0.05 | 0.10 to 0.25 |

That fits a quota which also counts the host's work for the VM, though it was not confirmed. These machines saturate at about 0.8, and an overload feeds itself.

- **The planner did not look at the latency.** It released workers one by one while windows were late, until nine fell 13 s behind at 1,120,000/s. It returned to 16, and then repeated that.
- **Three workers are too few at night.** They were 0.65 to 0.9 busy, and nearly every window was late. An event of the night costs 14 µs in all, since 11,500 producers' batches of 13 records and 840 blocks arrive each second whatever the rate. That fixed cost of over a core is paid at every hour.
- **On the ramp, the count was not the problem.** Old workers stayed at 0.85 to 0.98 for 40 s while new ones idled, because a busy owner sent its seeds at 5 MB/s. Their saturation then inflated the fitted costs: 13 workers were asked for at 400,000/s.
