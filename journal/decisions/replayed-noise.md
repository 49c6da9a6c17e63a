# Noise on one machine

**Problem.** Windows were late on shared VMs, and on time on one quiet machine. Each experiment thus needed a cluster, whose noise never repeats.

**Recording.** Thirteen one-core AMD EPYC VMs timed a unit of work every 200 ms for 15 minutes, on a day with 2 to 4% stolen time. Taking the same share of each CPU
of one machine gave 6 late windows of 12 at `7cd95514`, and none without it. On the VMs, 7 of 8 were late at a similar load.

**Choice.** `ebb bench fleet --noise-gain` generates such a trace from the seed, so each run has fresh noise and the repository holds no data file. `--noise-trace` replays a recorded one.
The logarithm of a machine's slowdown is the sum of a constant, two autoregressive processes (25 s and 0.3 s) and exponential spikes.

| Statistic | Recorded | The model, 200 machines |
| --- | --- | --- |
| Slowdown at p50, p90, p99, p99.9 | 1.23, 1.57, 2.08, 2.85 | 1.23, 1.55, 1.96, 3.35 |
| Deviation of the logarithm within a machine | 0.173 | 0.174 |
| Its autocovariance after 0.2, 1, 5 and 30 s | 0.019, 0.012, 0.008, 0.002 | 0.018, 0.011, 0.009, 0.003 |
| Its means over 1 s, at p90, p99, p99.9 | 0.17, 0.34, 0.56 | 0.17, 0.32, 0.45 |
| Correlation between machines | 0.07 | 0 |

The model lacks the rarest long episodes, since its spikes are independent, and its machines are equally variable, whereas the recorded deviations range from 0.13 to 0.26.

**What it says about moves.** Two thirds of the variance has passed after a second, and the rest lasts for tens of seconds. A move can answer only that rest.
