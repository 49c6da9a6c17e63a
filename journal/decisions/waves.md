# Waves

## Problem

With [common ticks](ticks.md) of 70 ms, alerts had a p50 of 150 ms and a p99 of 260 to 330 ms, so any stall made a window late.
A record waited up to an interval in its paced producer, then for the lead before the tick, and then for a half or a whole tick in each further chain.

## Design

The tick only prompts the producers. Each chain commits when its inputs have arrived, as [the manual](../../docs/internals/architecture.md#ticks-and-waves) describes.
A sender counts as due from its own previous input, so the protocol needs no wave numbers and no empty frames.
This replaced the lead, the half ticks of narrow chains, and the planner's count of extra ticks.

| Option | Verdict |
| --- | --- |
| Commit a fixed time after the first input | The last sender, whose records decide the p99, would wait up to that time in each chain. Not built. |
| An end marker from every upstream worker | Exact, but a packet per pair of workers and interval. Not built. |
| Wait for the senders that are due, with a timeout | Chosen. |

## Measurements

All runs used `benchmarks/measure-machines` on one-core VMs, with 16 producers and one leg per truck. Each row is one run with
every answer checked, unless it says otherwise. A range is that of the 10 s windows. The hosts were shared and heavily loaded:
one setting had a p99 of about 210 ms in one run and of 310 to 620 ms in the next, with four times the stolen time.

Four source workers, one for scoring and one for the rest, at 420,000/s:

| Timing | Cores | Alert p50 | p99 |
| --- | --- | --- | --- |
| Common ticks, 70 ms | 3.43 | 124 ms | 218 to 290 ms |
| Waves, 80 ms | 3.64 | 115 ms | 197 to 330 ms |
| Waves, 100 ms | 3.06 | 124 to 130 ms | 197 to 221 ms |

So waves gain little by themselves on this placement. Their gain is the longer interval that they allow.
At 480,000/s, 80, 100 and 120 ms took 3.89, 3.46 and 3.53 cores, and the worst windows had 641, 327 and 700 ms.

Twelve workers with the planner's placement, and `-- --legs 1 --warm-up 100s --rate-points 0:600000,60:600000,61:5000,110:5000`:

| Rate | Cores | Busiest worker | Alert p99 | Commits per interval: source, scoring, alerting |
| --- | --- | --- | --- | --- |
| 600,000/s | 4.93 | 0.55 | 184 to 197 ms | 1.2, 2.5, 2.7 |
| 5,000/s | 1.76 | 0.19 | 152 to 154 ms | 1.1, 1.4, 2.6 |

`low_score` alerts had a p99 of 222 ms over that run.

Eight workers held 800,000/s for five minutes with a p99 of 194 to 342 ms in periods of 5 s, of which 3 of 61 were over 300 ms.
That run was stopped before its verdict.

### Stalls

With the busiest of five workers at 0.62, one of three source workers was paused every 5 s. Three windows with pauses of 100 ms had a p99
of 201 to 222 ms, after a first window of 310 ms. With pauses of 200 ms, they had 300 to 334 ms.

**A worker that is 0.8 busy still makes windows late**: 13 of 15 in a run whose busiest worker was at 0.80 and then 0.91.
While a round overran, the loop had only 35 to 50% of the core. Stolen time took 12 to 37%, and most of the rest went to the tunnel and the kernel.
Collections took under 5%, and low-priority threads 1 to 13%. Commits were 20 to 33 ms of a mean record's wait, and rarely the longest wait of a late one.
A stall counts almost twice: the producers gather a larger wave meanwhile, and that takes longer to process.

## What did not help

- **An interval that follows the traced latency.** A controller scaled it until the p95 was 200 ms. On four slow workers with an even placement,
  it raised the commits to 70 a second on each, and the p99 to seconds. A fixed 100 ms had 203 to 319 ms there in periods of 5 s, and common ticks 241 to 374 ms.
  These three runs ended before their verdicts, and only the controller's had migrations. Late workers are busy ones, and a shorter interval makes them busier.
- **`SCHED_IDLE` for the compilers and background work.** Alternating every 5 s, there were 49 overruns with it and 64 without. One of five workers showed the opposite, so no gain is established.
- **Four requests in flight**, so that producers keep sending to a late worker. Two pairs of runs on VMs disagreed. On one machine with planted contention,
  p99 fell from 303 to 244 ms, but that run also used 10% less CPU. It doubles the time to an acknowledgement, so it awaits better evidence.

## Remaining costs

- Source workers finish a wave more than a third of an interval apart, so later chains commit 2.5 times per interval under load. A longer timeout was not tried.
- A worker that runs all chains commits three to four times per interval, where it used to commit once. An even placement is thus costlier than before.
- A short timer still waits for the next tick, which traces do not show. This is why the interval is at most a third of the latency limit.
  The fault tests' pipeline has such timers, and its steady p99 was 162 and 177 ms in two campaigns.
