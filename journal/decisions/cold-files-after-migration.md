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

## Timelines and profiles

The next runs isolated migration from the planner. Four one-core VMs ran 24 shards at a fixed rate, with 400,000 trucks,
4 legs (3.3 GB) and a 640 MiB cache. `ebb scale 8` then moved half of all tasks to new JVMs, and `ebb scale 4` moved half
back. A patch fixed the placement by shard number. MinIO and one coordinator shared a 2-core VM. Each worker recorded its
threads' CPU time every 2 s, and a profile every 10 s. With a coordinator leader on a worker's core, that worker was
saturated at 25,000 positions/s, so those runs were abandoned.

| Finding | Evidence | Change |
| --- | --- | --- |
| A block from S3 cost about 5 ms of CPU, nearly all in the SDK's uncompiled request pipeline. | 15% of a core at 20 to 35 reads a second. | Ranges use one signature a minute and a plain HTTP request. |
| One 500 ms timeout moved all of a peer's reads to S3 for good, and each read was a message. | The code. | Probes, and one message per batch. |
| A large merge or upload stopped the whole VM, at any thread priority. | Stolen time was 0% below 55% load, and 20 to 30% at an upload of 20 to 55 MB/s. The loop then got 4 to 8%. | One paced budget. A large merge is uploaded before it takes effect. |
| The SDK writes an upload 8 KiB at a time. | The tunnel took 0.9% of the core per MB/s, against 0.15% for a migration's chunks. | Writes of 256 KiB. |
| Three copies ran unpaced on one source. | The code. | 7 to 17 MB/s per worker. |
| A new JVM was saturated for 20 to 60 s. | See [moving-tasks-to-a-new-jvm.md](moving-tasks-to-a-new-jvm.md). | A gate, and replicas elsewhere. |
| Reads from a cold disk ran on the loop. | 750 to 2,400 reads a second when the load began. | `RWF_NOWAIT`, and `BlobState.preload`. |

**Wrong guess:** that the cold files were the main cost. Once the hot set is copied, the leg changes leave a worker about 40 misses a second.
Compilation and the bulk writers mattered more.

## Hot entries first, or everything first

Each row is one run at 80,000 positions/s, with every answer correct. The figures are the worst alert p99 of a 5 s interval,
in ms. "Before" covers the 40 s ahead of the scale-out, and shows how noisy the VMs were: other clusters of several hundred
VMs shared the hosts. Rows with the same letter used the same VMs. None of these runs has the larger upload writes, and in
all new variants the merge budget rose from 8 small runs on, not from 20.

| VMs | Variant | Before | Scale-out | Scale-in | Longest pause |
| --- | --- | --- | --- | --- | --- |
| C | None of the changes | 223 | 7,537 | 2,767 | 242 |
| C | All | 1,520 | 2,652 | 888 | not recorded |
| C | All but the choice of log replicas | 1,611 | 757 | 731 | 189 |
| C | All but the gate | 307 | 6,107 | 363 | 420 |
| C | All, with every file downloaded before the pause | 379 | 503 | 342 | 205 |
| B | All; a backlog of 33 s before the scale-out, of unknown cause | 33,686 | 1,288 once that was gone | 453 | 449 |
| B | All but the cheap S3 reads | 1,457 | 1,567 | 1,174 | 314 |
| B | All but `preload` | 527 | 717 | 355 | 336 |
| D | All but the warm-up and the choice of log replicas; one VM was near saturation throughout | 5,599 | 4,346 | 485 | 697 |

- The gate is the clearest gain in a scale-out, and the cheap S3 reads in a scale-in.
- `preload` and the choice of log replicas show no gain above this noise. At 150 leg changes a second a miss is rare. They stay
  because the full load has 25 times as many, and because every commit waits for its slowest replica.
- Pacing has a cost. The old code finished its merges during the preload, and was quiet afterwards. The new code pays that debt
  under load, and a budget that rose too early for uploads that were too costly probably made most "Before" figures worse.
- **Everything first** had the lowest latency, mostly because it spread the arrivals. Its moves took 68 s each way, against 18 to 28 s
  out and 9 to 13 s back, at only 137 MB a task. That time grows with the state: a task of the full load has nine times as much. It would miss the
  morning ramp and keep a draining worker on the bill, so it was not kept. It was a patch of a few lines, and was not committed.

Not built: keeping the files of a task that has left for more than five minutes. It pays only if the planner returns tasks to
the workers that have their files.

With the larger writes and the later rise of the merge budget, one more run had 8 legs and the default cache. Its pauses
were 47 ms at the median and 189 ms at most, and its windows reached 870 ms in the scale-out and 1,055 ms in the scale-in.
Its latency before the scale-out was as good as the old code's. Its scale-in peaked on two workers whose
JVMs were 80 s old, and were still compiling as their tasks doubled.

## Write-heavy state

`WriteHeavyBenchmark` updates 1 KiB values of a state five times the cache, on one core of an 8-core VM. These are the last
six 10 s intervals of one run each.

| Merges | Updates/s | Stored, for 670 MB live |
| --- | --- | --- |
| At low priority, urgent from 24 small runs | 53,000 to 80,000 | 1,570 to 1,950 MB |
| Paced, urgent from 24 small runs | 58,000 to 99,000 | 1,570 to 2,450 MB |

The limit has since been raised to 44 runs, which was not measured.

## Object-store requests

Each task still uploads its own runs and manifest. One object per worker and round would be shared by tasks that later move
apart, so deleting it needs reference counts across owners. It came later: see [checkpoint-bundles.md](checkpoint-bundles.md).

## The swing before these changes

[The swing](earlier-figures.md#a-swing-from-75000-to-500000-positionss-and-back), at commit `dce523c`. On one machine with up to 12 workers it used 3 to
8, for 1,930 worker-seconds at 98,098 events per CPU-second. Its p99 was 244 ms, and 7 of 35 windows exceeded 300 ms. On
one-core VMs with 13 GB of state it used up to 15 workers, at a p99 of 3,809 ms, with 28 of 40 windows over the limit.

## A stall at each release

On one machine, some partitions were late by about 400 ms whenever a drained worker was released. Its former tasks still read
cold blocks from it, and an exiting JVM keeps its sockets open for 350 ms. A worker that was stopped with SIGSTOP instead cost
the whole timeout of 500 ms. Each row is from `ebb scale` down from 8 workers, at 450,000 positions/s.

| Variant | Releases with a stall | Kept |
| --- | --- | --- |
| Before, two runs | 3 of 4; 3 of 3 | |
| The supervisor kills the worker at once, which helps only on one machine | 0 of 5 | no |
| Workers stop reading from a peer once it is fenced | 0 of 5 | yes |

**Wrong guess: deleting the worker's files stalled the others' fsync.** Deleting 1 GB delayed an fsync by at most 17 ms.
