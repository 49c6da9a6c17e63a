# The day on time

## Questions for the VMs

One machine has neither the cost per packet, nor remote state of 59 GB, nor machines of different speeds, and the synthetic cluster showed few late windows for a day that had 69.
Each run therefore has the machines of [the earlier days](full-load.md), so that the figures compare.

1. What do the day's moves and events cost with the correctness fixes, thread by thread? One day of `1cfe3dbe`, with samples and profiles, is the start.
2. Which late windows remain after the first changes to moves and the planner? One day, early enough to act on.
3. What does the result gain? Two new seeds run beside a day of the release 0.4.0.
4. How long do the power loss of a worker at the peak, with its return, and that of all nodes now delay alerts? Both need remote state of the full size. One run has 36 fixed workers, like the earlier measurement.
5. Can a lower target load alone bring the late windows down to seven, and at what cost? One further day runs beside those of question 3, with a target of 0.52.

## The runs

Each row is one day, and every answer was correct. **The hosts' noise changed more between the runs than the code did,** so only the last four rows, which ran together, compare.
Those 184 VMs may have disturbed each other. The phase tables and the counts of windows over 1 s are from every third alert.

| Code, seed | Stolen | Core-hours | Late windows; over 1 s | Worst | Alert p99 | Moves | Pauses over 1 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `1cfe3dbe`, before; 52001 | 3% | 6.39 | 77; 31 | 10.2 s | 3,267 ms | 897 | 109 |
| `4f84ce63` with a draft of `16808554`; 52002 | 4% | 4.16 | 63; 13 | 6.0 s | 876 ms | 693 | 0 |
| Release 0.4.0; 52013 | 9% | 7.81 | 86; 50 | 158 s | 95,617 ms | 1,219 | 123 |
| `56d07739`; 52011 | 9% | 6.71 | 81; 26 | 33 s | 15,622 ms | 858 | 1 |
| `56d07739`; 52012 | 7% | 6.45 | 96; 4 | 2.8 s | 468 ms | 525 | 0 |
| That, with a target load of 0.52; 52014 | 10% | 8.15 | 68; 8 | 3.0 s | 609 ms | 789 | 0 |

The goals were 7 late windows, 1 s, half of the release's core-hours, and no long pause. Only the last is nearly met.

Two later days each ran alone. No run of the release was beside them, but it took 6.59 core-hours alone, with 69 late windows.

| Code, seed | Stolen, of five workers | Core-hours | Late windows; over 1 s | Worst | Alert p99 | Moves | Pauses over 1 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `46cf243c`, with the planner of `56d07739`; 53003 | 1 to 5% | 4.48 | 28; 0 | 0.9 s | 283 ms | 525 | 0 |
| `83f89a30`, with copies of runs on two disks; 53005 | 1 to 3% | 4.30 | 32; 5 | 5.1 s | 375 ms | 426 | 0 |

**So most of the lateness above was the hosts', probably from running four days at once.** What remains is mostly a queue on one worker, with contention or stolen time as its cause: 11 of 19 and 14 of 27 diagnosed windows.
The second day's five long windows came at 800 and from 890 to 920 s, on 9 to 11 workers, of which one lost up to 68% of a second to its host. Whether the copying of runs added to that is not known.

## Where the time goes now

Seed 52012, in percent of the allocated time. [The table before](where-the-time-goes.md) has the method and the limit of 1.25 core-hours.

| Phase, until second | Workers | Core-hours | p50, ms | p99, ms | Late windows | Moves | Loops | JIT, GC | Network | Log | State, other | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Night, 240 | 6 to 8 | 0.42 | 130 | 435 | 19 of 24 | 39 | 19 | 3 | 15 | 3 | 6 | 7 | 48 |
| Ramp, 420 | 6 to 36 | 1.24 | 169 | 745 | 13 of 18 | 173 | 23 | 7 | 17 | 3 | 4 | 9 | 37 |
| Peak, 540 | 34 to 36 | 1.17 | 165 | 529 | 11 of 12 | 31 | 23 | 3 | 18 | 3 | 3 | 10 | 41 |
| Midday, 960 | 15 to 34 | 2.22 | 163 | 365 | 31 of 42 | 155 | 26 | 2 | 17 | 3 | 4 | 6 | 42 |
| Evening, 1,440 | 6 to 15 | 1.39 | 165 | 420 | 22 of 48 | 127 | 24 | 1 | 17 | 3 | 5 | 5 | 45 |
| **Day** | 6 to 36 | **6.45** | 164 | 468 | **96 of 144** | 525 | 24 | 3 | 17 | 3 | 4 | 7 | **42** |

| Pause: half; 90%; longest, ms | Release 0.4.0 | Seed 52012 |
| --- | --- | --- |
| A source task to its standby | 161; 389; 2,192, of 140 | 65; 129; 312, of 275 |
| A source task elsewhere | 162; 985; 30,243, of 699 | 61; 128; 184, of 105 |
| A later chain's task | 82; 220; 1,163, of 514 | 53; 119; 225, of 205 |

Each change's own gain, where one was measured, is with [handovers](invisible-handovers.md), [transfers](pacing-a-move.md), [arrivals](arrival-limits.md), [the placement](incremental-placement.md),
[the count](following-the-load.md), [shuffles](queues-bounded-by-time.md#one-slow-task-stalled-the-whole-shuffle) and [the tail](latency-tail.md). None was measured alone on VMs.

## What stands in the way

- **Moves no longer decide the lateness of seed 52012.** 24 of 38 windows without a move were late, and 35 of 54 with more than five. Seed 52011 still had 5 of 24 against 55 of 80.
- **Stolen time does.** At night, one worker with 50 tasks lost 220 to 650 ms of its worst second in each late window, at a mean load of 0.5. A worker with a whole chain delays every alert, and the planner reacts only to 3 s of it. It never releases a coordinator, and one lost 47%.
- **Headroom alone does not help.** The target of 0.52 cost a quarter more, and left 68 late windows. On the quieter hosts it did: 1 of 18 windows was late up to a mean load of 0.58, and 29 of 44 above.
- **Events are no cheaper.** The peak kept about 12 cores busy on quiet hosts in earlier runs, and 21 to 23 here. A sent packet costs the tunnel 166 µs.
- **Seed 52011 fell 33 s behind from second 370 on,** at the limit of 36 workers, with mean loads of 0.3 to 0.7. Nearly all partitions were late while four workers lost over 30% of their time. The cause is not found.
- **The first traffic after the preload** was up to 29 s late in that run, before the timed day. It was 45 s before the changes, in cold reads.

**Wrong guesses.** That three workers suffice at night: the second run's ramp began with five late windows, so a reserve now stays. That the compiler can run in idle time: the second run and the one with faults had that, and it got at least three healthy workers fenced.

## Power losses

One run of the second row's code, on 36 fixed workers. Each node restarted 8 to 9 s later with its disk.

| Fault | Before | Now | Goal | What remains |
| --- | --- | --- | --- | --- |
| One worker, at 2,000,000/s: the latest alert | 6.6 s | 3.9 s, and its return was invisible | 2 s | A source task's replay took up to 2.8 s, beside its new owner's own tasks. |
| All nodes, at 600,000/s: until all tasks run | 78 s | 55 s | 30 s | A leader after 17 s, the joins after 24, the seals after 28, and then replays on cold JVMs |

## Tests that became less strict

An independent review compared every changed test. It accepted the lasting producer in `WatermarkStallTest`, and one more second in `deletesSupersededCheckpoints`. It found the reasons for the others insufficient,
so each original was run again. The planner was not changed for that, since its constants have run on VMs. An original that fails is now a test that is expected to fail, beside the one that passes.

| Test | Original | After the loosening | Now |
| --- | --- | --- | --- |
| The synthetic day on shared VMs: late windows | 0 | 1 | Restored |
| Recovery from a tripled cost | 35 s | 40 s, after 60 s more of settling | Restored, with and without the settling |
| A placement for costly links | 120 s, with a negative control | 300 s, without | Restored. One window between seconds 180 and 360 is late again, which neither version checks. |
| Moves at a steady load | All count | Only optional ones | Restored |
| The stall after which no saturation may be passed on | 6 s | 9 s | Both |
| Concurrent moves from one worker, in the coordinator's test | 6 | 2 to 16 | Exactly 12. By design, each of three targets [admits four small moves](arrival-limits.md). |
| The synthetic day's core-hours; its final count | 3.4; 3 | 3.7; 4 | 3.6; exactly 4. It takes 3.51. By design, [the reserve and the lower target](following-the-load.md) add 0.2. |
| Recovery from a doubled rate, after the provisioning delay | 25 s | 35 s | 30 s for four seeds. The original fails, with 28 s. |
| A small cluster's best count | 120 s | 300 s | 150 s. The original fails, with 142 s. |
| Three workers after a bulk load | 60 s | Only in the plan | 65 s. The original fails, with 61 s. |
| The count between two peaks of a pattern | 3 | At most 4 | The original fails: no second step follows the one from eight to four. |
| An undone scale-in's expiry | A ramp of 100 s | One of 50 s | The original fails: the release begins after 81 s, and must have ended after 90 s. |
| Only a released worker's tasks move | 900,000/s | 700,000/s | The original fails: one worker takes all six tasks, and passes one on 58 s later. |
| The rate despite wrong timestamps | 1,560/s | 1,680/s | The original fails, also with correct timestamps. While one worker is saturated by large batches, the estimate is 19% high for 45 s, and then varies by a third for 12 s. |

`DiagnosisTest.namesAColdRead` had lost its one seed's trace of a late output, and then accepted any five of eight seeds. All eight have the trace now, and the first must again. Traces are samples, so an unrelated change can break that.

## Tests that earlier changes had loosened

| Test | Now |
| --- | --- |
| `WarmUpIT`'s 100 keys, the slow store's 60 MB, the dead letters of `BufferedStageChangesIT`, and the checkpoint interval of `StateFaultTest` | These had been restored already. |
| `BusySourceMigrationTest`: 4 moves instead of 6 | Restored for all 20 seeds, which have 11 each |
| `WatermarkExchangeTest`: it stopped the producers, and a later task | Restored, for both tasks |
| The removed seed 7310005 | Restored |
| `FailoverTest` started the third replica | Expected to fail for restarted processes, whose fix was reverted. After a power loss the log waits, [by design](seal-waits-for-every-replica.md). |
| `FaultyCallbackTest` checkpointed every 10 s | It has the default of 30 s. The log must be truncated 17 s after that interval, as originally. |
| `HealthTest`: a worker's failed upload within 20 s | The health names the store within 20 s, and the upload within 40 s. The original fails by design, since the next checkpoint can be 30 s away. |
