# Cold files after a migration

## Problem

On one-core VMs with 13 GB of state and an S3 store, a swing from 75,000 to 500,000 positions/s was answered
exactly, and at rest 16 workers carried the peak at about 40% load. But every change of placement put p99 at
several seconds, and the worst 10 s window at 18.9 s. With all processes on one machine the same changes cost
a few hundred milliseconds, so the cause had to be in what a message and a byte cost on VMs.

`top` on the workers showed the worker's loop at 20% of a fully busy core. The rest went to the kernel, the
network's tunnel, stolen time and the threads that fetch files.

## Causes

1. **Downloads took half of the core.** They ran at a fixed 33 MB/s, and an overloaded source served several
   targets at once.
2. **The planner chased its own effects.** A worker that was downloading looked slow, so its tasks moved again,
   which started more downloads. The run made 1,151 migrations of 120 tasks.
3. **A task waited for one round trip per block and stage.** Only the reads of one batch overlapped. Once the
   round trips took longer than a flush interval, the task fell behind until its files were local.

## Changes

- The download rate follows the loop's spare capacity, and a busy source leaves downloads to the object store.
- A worker that got a task keeps its tasks for 20 s, unless it is saturated. No repacking happens meanwhile.
- A stalled task runs its queued blocks with every call undone, so that all their reads overlap.

They were measured only together, in one run each: the worst window fell from 18.9 s to 8.2 s, and the overall
p99 from 8.7 s to 5.0 s. That is still far from the limit.

Merging queued blocks into larger batches would have been simpler than the lookahead. It was rejected because
batch bounds decide how stages interleave, so they may depend only on the log.

## Counting the whole machine

In both runs the planner scaled in, overloaded the remaining workers and scaled out again. It saw loops that
were 35% busy on machines that were about 65% busy, because the kernel and the tunnel run outside the process.
On a machine with one CPU, a worker's load is now the machine's busy time.

One run with that change, the warm-up of migration targets and 15 workers made 549 migrations instead of 1,043.
Eleven of its last 13 windows, at 75,000 positions/s, were under 300 ms, against 4 of 13 before, but it ended on
7 workers instead of 4. Its ramp cannot be compared: the object store's disk filled with its own deleted
objects, which stopped all migrations for about two minutes and put the worst window at 23.7 s. At the peak, p99
stayed between 0.26 and 1.4 s, with one or two workers saturated while others were under half busy.
