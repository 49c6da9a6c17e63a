# The protocol of standbys

**State.** It is modelled in `spec/standby.pml` and `spec/changelog.pml`, and not built. Every cost below is calculated, not measured.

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

## Not modelled

- A delta is one message. An implementation must stage its chunks, or count as unusable between the first and the last.
- A standby's own spills, when its dirty rows exceed its budget. The simplest rule is that it gives way, except during a move.
- A speculative replay changes the standby's rows, so a failed speculation must drop it. So must an accepted loss or divergence.
- Deploys and backups. A delta carries versions in its snapshot, and a backup holds the task's lock, so I expect no new rule. The simulation must show that.
