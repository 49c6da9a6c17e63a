# Where the time goes

The question: why does the day cost five times its limit, and why is half of it late? An independent measurement of `28a7b922` ran the
[full day](../../docs/reference/full-load.md) once, with seed 51011: 400,000 trucks, 59 GB of state, and 1,266 million positions in 1,440 s. Every answer was correct.

The machines were one-core AMD EPYC VMs with 4 GiB. Their speeds differ by a factor of two or more, and their traffic crosses a tunnel in user space.
The threads of each machine were sampled every 5 s while it was allocated. A 10 s window is late from an alert p99 of 300 ms on.

## The limit

An event needs 1.2 µs: 520 ns that were measured for the fleet's code and state alone, and an allowance of 700 ns for the log and the network. Workers are
taken to be 0.8 busy, with a fixed cost of 0.06 core each, and the quorum and the disks need at least three machines. That gives **1.25 core-hours. The day took 6.59.**

## The day

The shares are percent of the allocated time, and are rounded.

| Phase, until second | Workers | Core-hours | Limit | p50, ms | p99, ms | Late windows | Moves | Loops | JIT, GC | Network | Log | Disk | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Night, 240 | 6 to 7 | 0.44 | 0.20 | 100 | 1,400 | 4 of 24 | 112 | 16 | 2 | 11 | 2 | 2 | 3 | 65 |
| Ramp, 420 | 6 to 36 | 0.97 | 0.16 | 980 | 27,200 | 14 of 18 | 443 | 28 | 9 | 17 | 3 | 3 | 11 | 29 |
| Peak, 540 | 33 to 36 | 1.18 | 0.13 | 140 | 710 | 12 of 12 | 61 | 25 | 4 | 16 | 3 | 2 | 10 | 40 |
| Midday, 960 | 17 to 33 | 2.45 | 0.36 | 125 | 2,700 | 18 of 42 | 292 | 24 | 2 | 15 | 2 | 2 | 6 | 50 |
| Evening, 1,440 | 6 to 18 | 1.54 | 0.40 | 110 | 590 | 21 of 48 | 257 | 22 | 2 | 14 | 2 | 3 | 5 | 53 |
| **Day** | 6 to 36 | **6.59** | **1.25** | 130 | 15,300 | **69 of 144** | 1,165 | **24** | 3 | 15 | 2 | 2 | 7 | **47** |

The loops spend 4.5 µs on an event. An idle worker waits for input, and on the ramp also for the slowest worker of a shuffle.
The counts are from the trace and the logs. The benchmark, whose boundaries differ slightly, counted 68 late windows and 1,214 moves.

## The tail

| What ends | Half | 90% | Last |
| --- | --- | --- | --- |
| An input partition's alerts over 1 s, after the ramp; second of the day | 421 | 439 | 456 |
| A source task's move to its standby (141); ms, with the pause in parentheses | 217 (129) | 574 (494) | 1,441 (1,336) |
| A source task's move elsewhere (606) | 1,854 (146) | 6,865 (595) | 13,821 (2,329) |
| A later chain's move (418) | 645 (90) | 2,584 (289) | 6,018 (1,745) |

The last ones were last because of moves. Counting the moves of a window and of the one before it:

| Moves | Windows | Late | Over 1 s |
| --- | --- | --- | --- |
| None | 43 | 1 | 0 |
| 1 to 5 | 23 | 8 | 0 |
| More | 78 | 60 | 27 |

Overload causes moves too, so this alone shows no cause. Two episodes do: each began with a scale-in at a constant load, after windows that were on time. One made 112 moves and a p99
of 6 s, the other 138 moves and 10 s, and both were undone after 3 s. The ramp's latest partition moved eight times, and then shared a saturated worker while others were mostly idle.

## What follows

The machines mostly waited, so their coordination comes before the cost per event:

1. A move must not delay alerts. A lone move to a standby pauses for 86 ms, but delays its partition by 570 ms.
2. The planner prices a move at a tenth to a twenty-seventh of its measured cost, and so starts too many.
3. One saturated worker holds the worker count for 300 s, which keeps much of the idle half allocated.
4. Only then do the loops and the network, with 39% of the time, decide the cost.
