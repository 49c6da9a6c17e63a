# The protocol of standbys

It is modelled in `spec/standby.pml` and `spec/changelog.pml`. The costs of the options were calculated beforehand, and [the measurements](#measurements) follow them.

## Problem

A move of 3 MB off a slow worker took a median of 6.6 s on one-core VMs: up to 4 s to upload local runs, 2 to 10 s to open them on the target, and 0.1 s for the handover.
A killed worker made alerts 12 to 15 s late at 2 million events/s. Both wait for a cold target.

## Options

| A standby that | Steady cost at the fleet's peak | Verdict |
| --- | --- | --- |
| executes the task's log | About 50% more CPU, and a second copy of every input | [Rejected before](failover-time.md#lazy-restore-against-a-warm-standby). |
| receives each block's writes | 2 million rows/s, or 55 bytes per event if a row takes 55 | More than all other traffic together. |
| loads each checkpoint | A download per task and round | It lags by 10 to 12 s, and a move still needs a second mechanism for the rest. |
| **receives the rows that changed, every 1 to 2 s** | A truck's 5 to 10 writes become one: 200,000 to 400,000 rows/s, or 5.5 to 11 bytes per event | Chosen. A move is the last such delta. |
| does not exist: a move copies the hot rows at priority | None | The rival. It is this protocol with the seed sent on demand, so both can be measured on one implementation. It does nothing for a failover. |

## Protocol

A standby holds the runs of a *committed* checkpoint, its *base*, and every row that has changed since, as dirty cache entries. So it never needs a run that only
the owner has, and no move waits for an upload.

1. The owner *cuts* between two blocks. A *delta* has the rows and tombstones since the previous cut, and the task's snapshot. The first delta, the *seed*, has all since the committed checkpoint, spilled ones too.
2. Each capture of a checkpoint is a cut, which names that checkpoint and lists its runs. A capture never waits for a standby: one that lags is disconnected, and seeded again.
3. The owner confirms a cut once its own log holds the cut's blocks and checksums. The standby applies a whole delta then, or none of it.
4. When a named checkpoint is committed, it becomes the base. Only the rows of deltas up to its cut become clean. A read of the earlier base that is still in flight is discarded, and no read replaces a cached row.
5. **Promotion** is the same after `TransferTask` and `AssignTask`. If a cut has named the checkpoint of the ownership record, the new owner makes that its base, and replays the log from its last cut. Otherwise it recovers from the record, as today.
6. A move freezes the task, cuts, and commits `TransferTask`. It waits for no pending checkpoint, since step 5 is right whether that commits first or is rejected. The source then has the target's exact state, and becomes its standby without a copy.

Raft does not record who is a standby. Nothing but step 5 decides whether one is used, so a stale or lost one costs only time.

## What the models found

My first version had two faults. Both need a failover at a particular step, and both gave wrong state silently.

- **A cut counted as durable once the task's log reached its block number.** The owner sends a cut after block 3, and dies before it is logged. The next owner logs another block 3.
  The standby then applies rows of a block that never happened. A standby that followed the log, or compared block numbers at its promotion, would do this. Hence the confirmation by the sender in step 3.
- **A promoted standby applied a changelog whose series starts at or before its first block,** which is today's test in `Replay.hasChangelog`. A cut and a later capture can lie between the same two blocks, with a
  table added in between. The changelog then fits the capture's store, and not the cut's. So a cut names its series, and a promotion applies no other.

Comparing block numbers in step 5 fails too: a replay then meets a block whose slices the log omits.

With the fixes, `standby` holds in 34,491,829 states (3 blocks, 2 checkpoints, 2 keys, any number of failovers, moves, lost connections and dropped standbys).
Each of its 13 rules has a counterexample when it is removed.

## What the models leave out

- A delta is one message. An implementation must stage its chunks, or count as unusable between the first and the last.
- A standby's own spills, when its dirty rows exceed its budget. The simplest rule is that it gives way, except during a move.
- A speculative replay would change the standby's rows, so a task with a standby has none. A waiver rules out a promotion.
- Deploys and backups. A delta carries versions in its snapshot, and a backup holds the task's lock, so I expect no new rule. The simulation must show that.

## What the implementation added

| Question | Decision |
| --- | --- |
| How to interrupt a block | The source freezes in mid-block and hands over without a cut. The target replays from the previous cut, as in a failover. A snapshot of a half-run chain would have needed every operator's cooperation. |
| Which cuts may be promoted | Only those of the previous epoch. The model also allows older ones, but then the replay would need every later owner's log. |
| The slices in a snapshot | A periodic cut is confirmed 250 ms late, without those that have been acknowledged since. Not measured by itself. |
| A task that writes more than a standby is worth | Deltas have 6 MiB/s per core, a guess from the store's cost per row. |
| A handover beside calls of 700 ms | It took 1.4 s in the simulation when only tasks with slow calls waited, since a task's first call is not known to be slow. Now all wait, and it takes under 1 s. |

Without the task's lock, `RetainTask` can overtake a checkpoint. Its owner then lives on after a rejection, and must collect garbage by the epoch of the capture.
`spec/objects.pml` has a counterexample for the owner's current epoch, which the code had used.

## Measurements

The rival is the same build with `--no-task-standbys`. Every answer was correct. An idle 32-core AMD EPYC VM ran both in turn, with an AOT cache:

```sh
bin/ebb bench fleet --workers 12 --rate 2000000 --trucks 400000 --legs 4 --threads 16 --all-partitions \
  --warm-up 60s --duration 50s --fault 33:kill-worker
```

| Three runs; the victim had 24 to 26 tasks | Standbys | The rival |
| --- | --- | --- |
| Slowest recovery of a task, by a poll every 100 ms | 0.53; 0.44; 0.43 s | 3.6; 1.9; 1.2 s |
| Alerts resumed after | 0.96; 1.29; 0.98 s | 4.0; 2.1; 1.4 s |
| Latest alert until the end of the run | 1.2; 3.8; 3.7 s | 12.6; 2.2; 2.0 s |
| Worst p99 of the three windows before the kill | 267; 248; 244 ms | 346; 208; 202 ms |
| Longest pause of a move, on the workers | 260; 439; 255 ms | 264; 211; 250 ms |
| Move to the standby: count, median, longest | 11, 94, 434 ms; 5, 131, 864 ms; 5, 89, 635 ms | |
| Other moves of a source task, median | 9.2; 5.1; 8.0 s | 8.3; 8.2; 3.2 s |

The host held the rival's first run back, by 168 s of CPU waits against at most 7 s. The moves include those of the first minute, between cold JVMs,
and the other moves include waits for a target's warm-up. The one sample of the load showed 6.8 busy cores, below the 0.65 that the targets assume,
and 15 bytes per event to standbys. On loopback addresses those are not compressed.

With 2 and 3 workers at 250,000 positions/s on a busy machine, one run each, a source task moved to its standby in a median of 162 ms (11 moves, at most 521 ms).
Up to 100 ms of that is the wait for its round. The rival took 2.4 s (28 moves, at most 9.1 s).

**The cost.** Two clusters ran side by side on an idle machine of that kind, with and without standbys, and swapped their CPUs after each run:
`bin/ebb bench fleet --workers 4 --shards 12 --rate 500000 --trucks 100000 --legs 4 --threads 6 --all-partitions --warm-up 40s --duration 20s`.

| CPU-seconds of the cluster, with and without | First pair | Second | Third |
| --- | --- | --- | --- |
| A cut every second | 37.2, 35.6: 4.5% more | 38.4, 34.8: 10% more | 37.0, 37.8: 2% less |
| Every two seconds | 34.0, 32.2: 5.6% more | 33.6, 32.7: 2.8% more | 33.4; the rival did not start |

Both means are 4%, within the goal of 8%, but single pairs differ by more than that. I expected two seconds to halve the cost. These runs show no gain, so one second stays, with its shorter replay.
The two undisturbed rivals at 12 workers used 5 to 14% less of the whole machine, generator and failover included, and had a p99 about 40 ms lower. So the cost may be higher at the peak.

**Missed: the latest alert within 1 s.** In two runs it came 7 s or more after the kill, in a window with p99 over 2 s, long after all tasks had recovered.
The restarted worker gets tasks at about that time. I did not trace these runs. In a smaller one, a new JVM whose warm-up a busy source had ended delayed its first task by 2 s.

**Missed: 300 ms for every move to a standby.** The medians are a third of that, and the longest is not explained.

**Not measured:** the pause as a moved key's clients see it, a kill of the leader, and the gain of `ChainWarmUps` and of the replay's priority by themselves.
