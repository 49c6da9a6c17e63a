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

