# Moves off an overloaded worker

**Removed**, since it [gained nothing](#the-last-comparison). Commit `0e08a753` has the last version, and `a11ab1f7` removes it.

**Problem.** On shared VMs, 61% of a run's late alerts came from six episodes in which one worker was behind for over 3 s. The planner averages over a minute, and reacts to saturation after 3 s.
A move to a task standby takes 50 to 100 ms, also under [noise](replayed-noise.md), so a faster decision could pay.

**Design.** The worker notices the overload at its ticks, and sends one message. The leader chooses among that worker's tasks and their standbys, so the cost does not grow with the cluster.
Reports every 200 ms would have cost a calm cluster five times the messages. A decision on the worker lacks the targets' loads, and several sources would choose the same target.

## Policies

All runs are `ebb bench fleet` at a noise gain of 2, and every answer was correct.

| Policy | Cluster | p99 of the median window, without and with it | Moves a minute | Events per CPU-second |
| --- | --- | --- | --- | --- |
| 1. Shed down to 0.8, to any standby whose last report leaves room | 6 workers, 600,000/s, interval of 50 ms, one run each | about 0.5 s; 1.7 s | 5; 149 | 247,000; 199,000 |
| 2. Loads of the last 3 s. Any move that leaves the target below the source and 0.9. | 8 workers, 700,000/s, 0.74 to 0.78 busy without it, three runs each | 0.4, 2.0, 0.5 s; 0.4, 1.1, 1.5 s | 6 to 7; 104 to 200 | 212,000 to 224,000; 170,000 to 189,000 |
| 3. The present one | 6 workers, 420,000/s, 0.65 busy, one run each with the same seed | 256 ms; 258 ms | 1; 4 | 274,000; 263,000 |

With the third, 3 of 9 windows were late, against 4 without it, and the worst had 448 against 376 ms. So it does no evident harm, but no real run has shown a gain. At gain 1, 600,000/s and 0.61 busy, 1 of 9 windows was late, with 305 ms. Only `SlowWorkerTest` shows it at work on a lasting slowdown.
The runs of the last two rows replayed the recorded trace from 38 or 45 s after the start, so that the JVMs had mostly compiled their code.

- **The first policy passed tasks around.** One report of a second predicts little, a moved task brings its queue, and its target then reported an overload itself. One worker got four tasks within 0.6 s.
- **The second was tuned in a fluid model** of 12 workers on the recorded noise, in which a move costs 30 ms of CPU time. There it cut the late windows of 60 from 6.0 to 0.9 at a load of 0.68 and gain 2, and from 5.1 to 0.8 at 0.78 and gain 1.
  At 80 ms a move, it gave 7.7 against 6.0. I took the cost to be low, without measuring it.
- **Wrong guess: a move costs its 50 to 100 ms.** The real cluster's extra CPU time was about 0.2 s per move. That includes a new standby's seed, a chain that the target had not run, its links, and the planner's repacking.
  Each move thus caused the next overload. The source now keeps its store as the standby.
- **A failover looks like an overload** of every survivor, and moves then made it [longer](../bugs/tasks/stall-after-failover.md).

The third policy moves a task only to a host of its chain, needs a gap of 0.1 after the move, counts a queue for at most 0.15, and leaves each worker alone for 2 s.

## The planner

Its means would take a relieved worker for an underloaded one. Blocking moves to that worker only postpones the return, and restarting its means makes the planner act on the peak. So the move shifts the two residuals by at most
the task's load, until the planner sees the two workers as equal. The shifts cancel out, so they buy no worker.

## The last comparison

Eight workers ran 680,000/s at a noise gain of 2, 0.66 to 0.71 busy, on a 32-core AMD EPYC VM beside a second cluster. The two builds took turns, each pair with one seed, and every answer was correct.

| Three runs of seven windows | Without | With policy 3 |
| --- | --- | --- |
| Late windows | 5; 1; 2 | 4; 4; 5 |
| Worst p99 | 821; 385; 378 ms | 508; 405; 486 ms |
| Its moves | | 6; 4; 9 |
| Events per CPU-second | 240,000; 270,000; 267,000 | 263,000; 251,000; 257,000 |

The host held back the first run without it, by 27 s of CPU waits against at most 3 s. Most late windows have a p99 of 300 to 500 ms, from noise that passes before a move could end.
The [failovers](failover-with-standbys.md#at-full-size) of the second cluster were no shorter with it. A lasting slowdown is now left to the planner.

[Load shedding](load-shedding.md) has since replaced it, with standbys that need no further entries before a move.
