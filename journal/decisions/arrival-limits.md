# Arrival limits, and standbys that follow the plan

## Problem

In the full day of `28a7b922`, 60 of the 78 windows with over five moves were late, against 1 of 43 without a move. Three mechanisms paced moves, and none knew what a move costs or what the others did:

| Mechanism | Limit | Gap |
| --- | --- | --- |
| The planner's load test | A move adds half of its task's load | At night that is nothing, and a backlog switched it off |
| The leader's counts | 3 per target, 24 in a warm-up, 6 per source | It refilled on each route change, and had no limit per cluster |
| `HandoverRamp`, in a new worker | Four steps of 0.4 s | It saw only the moves that were waiting, and no compiler |

Standbys had a fourth: 8 seeds per owner, and none per holder. A scale-in dropped the standbys on the released workers and seeded them all again, along with those of the tasks that left them.
They were spread over all workers whatever their chain, so 141 of 747 moves of source tasks went to the standby.

## Design

`ArrivalLimits` admits every move and every seed. It is in the leader and not in the planner, since it must act between two plans and sees the standbys.
The planner keeps the question of room, which needs its model. [The manual](../../docs/internals/planner.md#4-schedule-moves) has the limits.

| Option | Verdict |
| --- | --- |
| Every move first becomes a standby, and then switches | Only for a worker without tasks. A holder may drop a standby for memory unless a migration requires it, so the general form needs a timeout and the direct path anyway. |
| Two feeds per task, so that the old standby lasts until the new one is ready | Not built: the cuts, the deltas and the checkpoints' observer are all per feed. A task is unprotected only during its own seed, and no longer while it waits for it. |
| A release waits until the worker's standbys are replaced | No. It costs worker-seconds at every step of a descent, for a protection of seconds. |
| Even out the total of standbys per worker | Only for small ones. Holding standbys took 0.8 to 1.4% of a worker's samples at the day's peak, and the oldest workers, which hold most, are those that stay. |

## Runs on one machine

Seven one-core workers on a shared 32-core AMD EPYC VM, with 200,000 trucks, 1.6 GB of state, caches of 384 MiB, 36 shards and the AOT cache. `ebb scale` went to 6, 5 and 7 workers, and then the worker with the most
tasks was killed, and restarted. Each cell is the share of alerts over 300 ms in that phase, and the latest one. Each row is one run, with the verdict CORRECT. Other jobs shared the host.

| Build | Positions/s; noise gain | 7 to 6 | 6 to 5 | 5 to 7 | The kill and the return |
| --- | --- | --- | --- | --- | --- |
| Before | 260,000; 2 | 0.8%; 0.5 s | 1.3%; 0.8 s | 6.4%; 7.9 s | 3.1%; 2.4 s |
| Limits by size and load only | 260,000; 2 | 3.5%; 1.2 s | 1.9%; 0.8 s | 1.8%; 5.2 s | 4.0%; 2.7 s |
| Those, and the rules for cold workers | 260,000; 2 | 5.4%; 0.7 s | 6.2%; 1.1 s | 2.6%; 1.4 s | 5.6%; 1.5 s |
| Before | 340,000; 1 | 1.7%; 1.1 s | 0.4%; 0.6 s | 4.2%; 3.4 s | 8.7%; 6.9 s, at the return |
| All of it, with the incremental optimizer, paced reads and the faster handover | 340,000; 1 | 0%; 0.3 s | 0.5%; 0.7 s | 0.04%; 0.4 s | 7.1%; 4.0 s, at the kill of the leader; no late window at the return |

The first three rows differ only by this change. **It gained on scale-outs, and showed no gain on scale-ins.** At that noise, windows without any move were late too, most of all in the third run, whose CPUs were 0.73 busy against 0.64 in the second.
The last row does not separate this change from the others. The placement of standbys was not measured by itself.

## On VMs

These runs had all changes to moves up to then, so they do not separate this one either. Every answer was correct.

| Run | Result | Change |
| --- | --- | --- |
| The day, up to its peak | No pause of 930 exceeded 1 s. From 13 workers to 4 at night, 158 moves made no window late. | |
| The same night, on three workers | Only 114 to 130 of 180 tasks had a standby: a third of the workers was one seed at a time, and each took 7 s of idle time. | At least three seeds in the cluster |
| The start of its ramp | Two of those three were saturated. One gave up a source task a second, to targets at a load of 0.3, since it sent its seeds at 5 to 15 MB/s. The planner chose moves without regard to finished seeds. | Moves to ready standbys go first |
| 36 workers at 2,000,000/s and a load of 0.4; a power loss | The latest alert took 3.9 s instead of 6.6, and the worker's return made no window late. | |
| The same run; a worker stalls, and is fenced | Two of its four tasks had one holder, and recovered in 4.2 and 5.4 s. The others took 0.9 and 2.9 s. | Large standbys also move between lightly loaded workers, to even out a replay |

The three changes had not run on VMs when they were made.

**The target of 2 s after a power loss is missed.** A silent worker is fenced after 2.1 s, and a source task alone on its holder then took up to 2.9 s to recover, of which its log and its execution were under 1 s.
A chain on one worker fails over to JVMs that have never run it: four of them were saturated for 2 s on one machine.

**Many moves of a scale-in still miss the standby:** 11 of 18 source tasks in the last run on one machine. After a scale-out, the standbys are on the former owners, and relocating one in advance costs the same seed as the miss.

## Wrong guesses

- **That a load limit protects a new JVM.** Its first tasks are light when warm, so three arrived at once, and two more after a report that covered 0.2 s of them. The worker was then saturated for 7 s, and compiled for most of that time.
  A chain's first task now arrives alone, and the next waits for a report of a whole second.
- **That a warm-up of 9 s suffices.** Any waiting move ended it then, once after 0 records, although no source was over half busy. Only a busy source may end it now.
- **That small tasks need no pause between them.** 25 of them in 3 s delayed all partitions, since every output passes those chains.
- **That a move may count until it ends.** Four moves over a broken link blocked their target for 45 s in a simulation.
  That seed, 771000175, failed its check of progress: three new workers in turn were cut off from one node and fenced, and each failover renewed the windows' wait for producers. An arrival now counts for at most 15 s.
  The seed passes since, but other commits have changed its course too, and such a series of failovers can still exceed the check's 90 s.

## Not kept

The planner's test of room counts a departure as done once it is planned, although the limits can delay it. Counting it until its end gave up to 17% more moves in the synthetic cluster, with the earlier optimizer, and no fewer late windows.


## One mechanism

The planner's test of room and the leader's weights both held moves back, and a target took one task per report even when it was empty. `ArrivalLimits` now admits moves by the target's reported load, and the synthetic cluster uses the same class.

On 460 workers, new moves had kept starting while nearly all handovers failed. A window over the cluster's moves now halves with each round of failures, and no move starts while a commit is slow.
Each report and route had also made the leader scan all planned moves, which may have caused that collapse. Those scans now share a timer. Neither change has run at that size.

More moves at once exposed a limit of the source: with blocks of 3 s, only the oldest move got every second time slice, and others reached their deadline. It now gets three of four.
A slow start per source, and a lower limit per source, did not help.
