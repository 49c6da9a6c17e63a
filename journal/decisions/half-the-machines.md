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

## The second day, stopped at second 682

On the same machines, the planner followed the outputs' latency, seeds used idle time, and the flush interval was 120 ms. Of the five-second samples, 52 of 138 were late, against 77 of 137 on the first day, for 2.68 core-hours against 2.35.
It was stopped to leave time for a day on the last code, so **it has no verdict**. Two workers lost half of their time to their hosts at the peak, and a generator over a third.

- Two scale-ins at night were undone within 6 s. Their 33 or more moves began at once, and the receivers' load during the transfer looked like an overload. The night then kept six workers at a load of 0.3 to 0.45.
- At the peak, the planner waited for three workers that the pool did not have, and meanwhile did not replace the two slow ones. That is open.

## The third day: 4.26 core-hours, 27 late windows

New machines of the same generation, a pool of 30, and no profiler. Seed 71013 was exact. Their hosts were quieter, so the gain over the first day is not only the code's.

| Phase, until second | Workers | Core-hours | p50; p99, ms | Late | Moves | Loops | JIT, GC | Network, other | Log, files | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Night, 240 | 3 to 5 | 0.26 | 123; 320 | 4 of 24 | 57 | 20 | 5 | 14 | 5 | 2 | 54 |
| Ramp, 420 | 4 to 27 | 0.84 | 149; 725 | 9 of 18 | 179 | 22 | 9 | 17 | 4 | 1 | 47 |
| Peak, 540 | 21 to 26 | 0.77 | 150; 231 | 1 of 12 | 33 | 25 | 3 | 13 | 4 | 0 | 54 |
| Midday, 960 | 10 to 21 | 1.38 | 164; 252 | 4 of 42 | 77 | 29 | 2 | 14 | 4 | 0 | 51 |
| Evening, 1,440 | 5 to 10 | 1.01 | 167; 275 | 9 of 48 | 111 | 24 | 2 | 14 | 4 | 1 | 56 |
| **Day**, 1,440 | 3 to 27 | 4.26 | 159; 273 | 27 of 144 | 457 | 25 | 4 | 14 | 4 | 1 | 52 |

| Moves | Duration: half; 90%; last, ms | Handover |
| --- | --- | --- |
| 70 of a source task elsewhere | 1,668; 5,493; 8,135 | 37; 68; 102 |
| 319 of a source task to its standby | 154; 295; 1,919 | 52; 91; 282 |
| 68 of later chains | 116; 908; 1,948 | 32; 70; 131 |

The worst window had 1.4 s. The longest pause was 641 ms with the preload included. **Both goals are missed,** and the result is within the range of 0.5.0's days: 4.3 to 5.1 core-hours, with 25 to 32 late windows.

## What stands in the way

- **Workers wait: 52% of the time is idle.** At the peak, the pool's machines were 10.9 cores busy in all, and 21 to 26 were allocated. The ramp bought 27, and the count took until second 660 to reach 11. On these hosts, 11 held 1,100,000/s with few late windows.
  The late ramp lowers the target load for minutes, so a late ramp is paid for twice.
- **The ramp has a third of the late windows,** while tasks move from busy workers to JVMs that are still compiling. A new worker's warm-up of about 20 s is unchanged.
- **Few workers are late at any load.** Ten late windows came with six workers or fewer, mostly on a coordinator's machine. One worker still has all alerts, so one stall of 200 ms makes a window late.
- **An event is hardly cheaper.** In turn with 0.5.0 on an otherwise idle 32-core AMD EPYC VM, `bin/ebb bench fleet --rate 300000 --warm-up 50s --duration 30s` made 234,373, 273,579 and 270,444 events per CPU-second, against 231,511, 260,455 and 251,727.
  That is 1.07 times by the medians, for all changes together. [Typed columns](typed-columns.md) and [rows by address](rows-by-address.md) each shortened parts that were a tenth of a flat profile.
- **Store reads cost three times the workers:** 46 against 15 dollars for 24 hours at this usage.

Only the shards' gain was measured alone on VMs. At 0.5.0's peak, clients sent 58 bytes an event, workers 40 to 41 between them, and the store 11 to 12, in 1,729 to 2,246 reads a second.
