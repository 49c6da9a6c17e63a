# Tasks, blocks and slices

## Problem

A task must produce the same outputs when it is replayed, although the first run was cut into time
slices, waited for remote reads, and sent its records in frames of whatever size. Everything that timing
can influence has to be either logged or invisible. The choices below were made by reasoning before the
code existed; none of the rejected options was built or measured.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Unit of replay | A block: one task's inputs in one log entry, with a number and a time. | Positions within the worker's log. A task that moves from A to B and back has several ranges in one log, and a new owner's range may start early. With block numbers a replay skips repeats and detects gaps without trusting the ranges. |
| Channel sequence numbers | One per slice, which is all that a block sent to one target. | One per record, as first designed. It lets a replay cut batches differently, but the target must then trim a partly repeated batch. Blocks are in the log, so slices repeat exactly. |
| Order of execution | Stage by stage over batches of 256 records. | Record by record through the chain. A remote read in a late stage would have to suspend the earlier stages' stack frames; with a queue per stage, the suspended state is an index. |
| A state read that is not local | Throw, roll back, run the rest of the batch speculatively to start its reads too, and retry. | Virtual threads. They keep the call alive, but overlap no reads, and leave a transaction open while other tasks run. Rollback was needed anyway for dead letters. |
| Maps, lists, timers, output records | Built from point reads and writes. | Range scans in the store. The cache would need an ordered index on the hot path. The cost is a slot array per map, and a radix tree of due times. |
| Output records | Chunks in the task's store. | Separate files. They would need their own upload, migration, remote reads and collection. The cost is that merges rewrite them. |
| Checkpoint content | All admitted blocks, even those that are not durable yet. | Only durable blocks. That needs two copies of every sequence number, admitted and durable. A committed checkpoint makes its blocks durable by itself, so checkpoints and migrations share one snapshot. |
| Backpressure between tasks | Refusal, then a burst that doubles from one slice. | Credits per channel. With millions of nearly idle channels, either the credits are tiny or their sum is unbounded. Refusals cost nothing until a target is full. |
| Who deletes objects | The owner, after a commit. | The coordinator. It would have to tell an upload that awaits its commit from garbage, and to list every task's objects. |

## What was nearly wrong

- **A receipt for a slice that was never logged.** The group commit first collected blocks by walking the
  task table. A task that was dropped between admission and commit would have been skipped, and its frame
  acknowledged with nothing appended. Tasks now register with the commit when they admit.
- **Timers fired in batches.** If a remote read interrupted a batch of timers, the resumed run would have
  drained the later stages at another point than a replay does, and so filled the slices in another order.
  One timer now fires at a time, followed by a full drain.
- **A deadlock among siblings.** Records that arrive at the wrong partition go to another task of the same
  chain. Two such tasks with full outboxes would wait for each other, so these channels hold up ingress only.
- **A merge that spanned an epoch change** could upload a run named with the old epoch, just as the owner
  deleted that epoch's leftovers. An epoch change now cancels the merge.
