# Load shedding

## Problem

Workers idled for 46% of the full-size day, and a sixth of its windows were late nonetheless. [An earlier attempt](overload-relief.md) to move tasks off a slow worker had gained nothing.

## A queueing model

It has ten source workers with 72 tasks, in steps of 1 ms, under [the recorded slowdowns](replayed-noise.md) of 13 VMs. A wave arrives at each tick, a commit costs 3 ms, and the later chains add 45 ms.
A move takes 300 ms, and 15 ms of each worker's CPU. Each cell is 332 windows. The load is the mean over the workers, noise included.

| Late windows, % | At a load of 0.70 | 0.75 | 0.80 |
| --- | --- | --- | --- |
| Balanced by the last 30 s, as before | 12 | 30 | 58 |
| Shedding after 300 ms without idle time, to standbys up to 0.9 | 1.5 | 6 | 33 |
| The same, up to 0.8 (0.85: 2, 9, 36) | 2 | 13 | 53 |
| Producers prompted in four groups, and two commits per interval, without shedding | 10 | 25 | 53 |
| Both | 1.2 | 3.3 | 16 |

These have a path that is 15 ms longer:

| Late windows, % | At a load of 0.70 | 0.75 | 0.80 |
| --- | --- | --- | --- |
| As before | 18 | 38 | 71 |
| 24; 36; 144; 720 tasks | 29; 24; 17; 18 | 63; 49; 36; 39 | 92; 80; 70; 72 |
| An interval of 70 ms; of 50 ms | 25; 62 | 53; 90 | 84; 100 |
| A path that is 20 ms shorter | 14 | 27 | 54 |
| A compiler takes a quarter of the core, a sixth of the time | 75 | 95 | 99 |
| Shedding, with moves of 30 ms of CPU time; of 100 ms | 4; 16 | 19; 34 | 51; 73 |

With shedding and groups, that compiler made 68% of the windows late at 0.75, and 5% if it got only a tenth of a contended core. So the order is: the compiler, shedding with cheap moves, and then a shorter path.
With three workers and tasks of 0.025, shedding at the first report made more windows late than none, 21% against 9%. A small task therefore moves only after a longer overload.
