# Pacing the work of a move

## Problem

In the full day of 28a7b922, 60 of 78 windows with more than five moves were late, against 1 of 43 without one. A source task's move cost 0.5 to 1 core-seconds, mostly on its target:
4.1 MB of indexes and 17.9 MB of working set, read at full speed, for 13 MB of hot state. Only the seed of 2.9 MB was paced. On the VMs a byte costs about 15 ns outside the JVM, where no thread priority reaches it.

Reading the code, and logging what each bundle held, showed four further costs:

- A demoted store read its whole working set again at its first rebase, although its cache had every entry.
- A standby lacked all that had become hot since the last checkpoint. By calculation that is a quarter of a source task's legs at the peak, which its first blocks then missed together.
- A promoted task read the working set's directory again. If its first checkpoint came sooner, it inherited no part, and uploaded all entries again.
- Every bundle of another worker counts as sparse. So the first checkpoints after a move downloaded and uploaded all small runs, and later the working set.

## Changes

| Change | Its own gain |
| --- | --- |
| Indexes and working sets join the seeds in `TransferQueue`. Parts have 256 KiB instead of 900, and downloads 256 KiB instead of 1 MiB. | Not measured alone. A step is about 4 ms by calculation. |
| Steps start only while no task is runnable, and fill a worker to 70% instead of 75%. Prefetches and chain warm-ups get nothing on a saturated worker. | Not measured alone |
| A worker without tasks and a recovery are not paced. | Not measured alone |
| A standby reads its indexes from the object store, and asks the owner only after 250 ms. | The source no longer sends them: up to 4.1 MB a move. |
| A standby knows its entries by signature, and a demoted store starts with those of its working set. Relocated entries get parts of their own. | In `WorkingSetTest`, 213 kB read before and under 50 kB after, in each of three cases: a demotion, a relocation, and a checkpoint during the load. |
| The standby passes its directory to the promoted task. | In that test, the first checkpoint keeps all parts instead of none. |
| Before a move, the owner sends the entries that became hot since its checkpoint, and the holder reloads what it has evicted. | No miss after the promotion in that test. A move to a standby takes 0.1 to 1.7 s instead of about 0.2. |
| `RelocationBudget` | Before it, single periods of 10 s after a change of the count uploaded 71, 71 and 138 MB of relocated runs, beside 4 MB of new ones. The busiest 2 s uploaded 62 MB, and 33 MB in a later run with it and other changes. |
| A checkpoint's upload has 2 to 6 s, by its size, instead of 2 s. | Not measured. On the VMs, some late seconds coincided with uploads of 10 to 15 MB/s from workers with no idle time. |

## Measurements

`ebb bench fleet` ran on one machine with 66,000 trucks, 4 legs, 12 shards, 130,000 positions/s and an AOT cache. In 90 s, `ebb scale` went from three one-core workers to two, three and two.
A preloaded library charged each byte of a socket or of the store 15 ns on another thread of the node, as the VMs' tunnel does. The builds ran in turn, and differ only by the changes above, without the upload's deadline.
Every answer was correct. Other work shared the machine, and from the second run on the same CPUs, so the latencies are noisy.

| Three seeds | Before | After |
| --- | --- | --- |
| Late windows of 9 | 6; 7; 9 | 2; 2; 7 |
| The worst window, ms | 2,129; 1,039; 2,899 | 335; 397; 543 |
| Read from the store, MB | 783; 573; 686 | 486; 281; 375 |
| The most that one node read in a second, MB | 27; 23; 28 | 21; 19; 13 |
| Written to the store, MB | 433; 410; 353 | 312; 336; 322 |
| Moves | 19; 15; 27 | 20; 17; 15 |

With these changes and the leader's limits on arrivals, one such run of 110 s had no late window in 20 moves. A source task's move elsewhere then took 1.4 to 4.2 s.

## What failed, and wrong guesses

- **The first comparison was useless.** Its old build fell over a minute behind before the timed phase, in the moves after the preload, so it measured that backlog.
- **Wrong guess: the reads were the only bursts.** With them paced, the late seconds coincided with uploads of 30 MB. That led to the relocations.
- **Wrong guess: the old owner's store was not kept.** It was, but its first rebase read the working set as if it were new.
- The budget first counted the time in which steps waited for tasks as unused. By calculation, it would then have settled at a load of 0.57 instead of its target. It now counts only the time in which steps could start.

## Not built

| Option | Why not |
| --- | --- |
| Stream newly hot entries to the standby all the time | A failover would have no misses either. But the owner would send about 100 kB/s per source task all day, for what a move now sends once. |
| Keep the old standby through a move elsewhere | It needs two feeds per task, and a standby that follows a change of its owner. It would save one paced seed, about 0.35 core-seconds, and only when the source is released. |
| Read a large index in slices | Its checksum covers the whole. By calculation, the largest of the fleet has 1.2 MB, which is a step of 18 ms. |

## What stands in the way

- **The first traffic after a bulk load** still misses once per key of each task that has moved during the load. Nothing tells which of a truck's 72 legs will be read, and a download of all costs 17 core-seconds per task.
  On the VMs, one worker with 12 such tasks fell 45 s behind. Only fewer moves during the load avoid that.
- **A new JVM is not compiled when it takes load.** On the VMs of one day, warm-ups of 11 to 14 s sent 160,000 to 400,000 records, and the compilers had 3.5 to 4 s of them. They took another 21% of the core in the next 6 s, 18% in the next 4, and under 10% only after 24 s.
  In a compilation log from one machine, the first 6 s went to 6,000 compilations by C1, and there were only 21 deoptimizations under load. So the warm-up is too short, rather than unlike the load. The leader now lets it run for its 15 s unless a source is overloaded.
- **A failover still misses** what has become hot since the last checkpoint. At 2,000,000 positions/s on the VMs, promoted source tasks took 0.9 to 5.4 s to recover, with 0.3 to 0.9 s of execution. Their workers were not waiting, but saturated:
  the loop got a third to a half of the core, which it shared with the worker's own tasks, and the rest went to the tunnel, the compilers and stolen time. The packet rate doubled, partly from those misses.
- **A power loss of all nodes** took 55 s on 36 VMs, against a target of 30. The nodes were off for 8 s. The election ended at 17 s, the joins at 24 to 29 s, and cold JVMs then replayed for 5 to 26 s.
  The leader's core was saturated throughout, since it also started a worker's JVM, and two seals and several recoveries waited for it. The other workers idle for about 18 s before their tasks arrive.
  Not tried: a warm-up from the local log in that time. More frequent checkpoints would shorten the replay, at a cost all day.
