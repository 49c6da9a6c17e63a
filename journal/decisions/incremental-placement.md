# Changing the placement incrementally

**Problem.** A day on VMs made 800 to 1,200 moves, and 62 of its 76 windows with over five moves were late. [The packing](planner-packing.md) derived every candidate, so each arriving or released
worker repacked all tasks. A move was priced at 0.02 to 0.1 core-seconds, and took 0.5 to 1.

**Outcome.** A change of the count moves only the tasks that it must, and other moves need a measured gain. The first 1,040 s of a day on VMs had 491 moves, against 600 before. The planner's forecast, the arrival limits and the
handover changed with it, and that day used half as many workers at night and at noon, so this figure is not the gain of this change alone.

## The design

| Part | Rule |
| --- | --- |
| `Filler` | Each empty worker gets the chain whose hosts gain most, and tasks from the busiest of them. Workers that are still starting take part as placeholders, so the first to arrive gets only its final share. |
| `Releaser` | It tries the three slowest workers of each chain, and compares the lost capacity, the resulting risk and the moves' price. |
| `Rebalancer` | It relieves one worker at a time, once its reports have confirmed the overload and the regret has reached the price. The packer remains for a bad structure, as after the even start. |
| `MovePrices` | 2 worker-seconds for the pause, 30 ns per hot byte and 2 core-seconds for a cold chain, both times four, and up to 30 for a task that has just moved. |

The 30 ns come from two scale-ins on VMs. The other prices are estimates, and were not varied one by one.

## The synthetic cluster

It now has standbys. A seed takes its holder 15 ns per hot byte, in at most 15% of its time, and 30% of that delays records. That fraction is a guess. Means of four new seeds; the second column includes the changes of the forecast:

| Core-hours; moves; those of neither a new nor a released worker; those within 30 s of the task's last | Repacking, `1cfe3dbe` | Incremental, `eee27179` |
| --- | --- | --- |
| The day | 3.14; 420; 68; 69 | 3.44; 369; 14; 14 |
| Two peaks | 3.42; 617; 141; 70 | 3.66; 536; 17; 16 |
| Ten steady minutes | 1.86; 31; 19; 0 | 1.96; 11; 6; 0 |
| 200 steady workers, one seed | 16.8; 339; 285; 17 | 16.2; 10; 8; 0 |
| 1,000 workers and two steps of the rate, one seed | 45.3; 13,305; 7,677; 1,296 | 43.5; 4,299; 1,269; 41 |

The late windows were equal, except with 1,000 workers: four instead of one. By itself, with the earlier forecast and synthetic cluster, the first version took the day from 406 moves to 381, and from 3.09 core-hours to 3.23.
A bulk load on 12 workers went from 65 moves to none.

## Failures and wrong guesses

- **That the day would need only a fraction of its moves.** One worker more or fewer moves its share, so the count's path from 3 to 20 workers and back takes about 350 moves of 180 tasks, whatever the placement. Only fewer, larger steps avoid that.
- **Judging a scale-in by the mean load.** Its tasks stay within their chain, so two hosts got 0.1 above the target while the others had room. Each target now has a limit. On VMs, 0.075 above the target was still too much.
- **Never putting a released task on a worker of another chain.** The day cost 3.35 core-hours instead of 3.23, since light chains kept half-empty workers. The tasks that fit into such a worker now share the price of its compilation.
- **Taking one chain off one worker at a time, instead of a repacking.** From an even start it moved five tasks every 30 s for minutes. The two now compete by their gain.
- **Choosing a new worker's chain by all that its hosts could shed.** One worker can take only its own share, so the chain with most hosts always won: 17 workers where 14 sufficed.
- **Forgetting an overload at its first idle second.** A worker that receives large batches has one in every four, and stayed saturated for ever.
- **An absolute tolerance for a new worker's tasks.** At a load of 1%, `ebb scale 4` left 11 of 24 tasks on the first worker.
- **A tracker of contention in the optimizer.** It shed tasks after 6 to 9 s, where the estimator's own rule takes 10 to 13 s, but also moved tasks for half of the slowdowns of 5 s. It was not kept.
- **Trusting the estimate of a target.** When most VMs slowed down together, 13 moves in 22 s went between workers at 0.7 to 1.0. A target now needs measured room. Only the synthetic cluster has run that.

## Open

- Only a third of a synthetic day's moves go to an existing standby, since a new worker has none until its tasks are planned.
- A large scale-in goes in halves, and does not know which workers the next step releases, so some tasks move twice.
- An overload at the maximum count, with all chains in use, still made 275 moves in two minutes on 200 synthetic workers. That was before targets needed measured room.
- With links that alone saturate an even spread, 36 synthetic workers were on time after about 300 s instead of 130 s, since each correction of the structure waits for its gain. [They now take 120 s](the-day-on-time.md#tests-that-became-less-strict), with one late window afterwards.
- A new JVM can get a chain that all outputs pass. Giving it source tasks, and that chain a warm worker, would take more moves, and was not tried.
