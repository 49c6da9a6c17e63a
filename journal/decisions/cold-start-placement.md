# Placement during a cold start

## Problem

`bin/ebb bench fleet --workers 8 --rate 2000000 --trucks 400000 --legs 2` had a p99 of 152 ms after a warm-up of 110 s, and of
3 to 28 s after one of 70 s. A trace of the plan showed why. In the first second of load, chains cost up to 20 times their final
time, and a message almost three times. The planner then began a new placement of about 50 moves, which took 30 s and ended
on workers that were saturated by then.

## Options

Each run added `--warm-up 70s --duration 20s --temp-directory /dev/shm`, and every answer was correct. Two clusters ran at a
time on one AMD EPYC VM with 32 CPUs. An asterisk marks runs that other guests disturbed.

| Variant | Moves | Alert p99, ms |
| --- | --- | --- |
| Before | 41*; 22; 0 | 9,814*; 249; 274 |
| A starting worker's reports weigh as little as a compiling one's | 45*; 6; 62 | 11,706*; 264; 280 |
| That, and no rebalancing while every worker compiles | 12; 0; 89 | 210; 243; 16,105 |
| No moves at all, as a control | 0; 0; 0 | 220; 219; 285 |

**Wrong guess: the fit or the balancer alone was at fault.** Neither of the two changes helped. The second still allowed a fresh
packing, and was dropped. The next rule leaves an even spread as it is while no worker is warm and none has a backlog.
These are five pairs, each run at the same time:

| Variant | Moves | Worst 5 s after the first, ms | Alert p99, ms |
| --- | --- | --- | --- |
| Before | 51*; 25*; 65; 17; 86 | 12,157*; 7,471*; 748; 797; 3,832 | 11,379*; 281*; 235; 330; 2,550 |
| The rule and the lower weight | 34*; 14*; 0; 10; 0 | 13,894*; 633*; 367; 684; 384 | 11,674*; 331*; 262; 339; 258 |

Both were kept. The weight stayed for the fit's sake: without it, one trace had half of the measured execution time and a
base load of 0.27, where the final values were 1 and 0.04.

The rule does not help a cluster that is too slow for its load, as in the first pair. It also stops applying after the first
move, or once one worker counts as warm.

## The host's speed

Commit `c4acd87` had made 384,000 events per CPU-second with the long warm-up, and `0323b1e` made 287,000 to 347,000 on another
VM. In one disturbed run side by side, they made 277,813 and 288,249, with a p99 of 15 s and 273 ms. That neither shows nor
excludes a small loss from the later JVM options.
