# Runs on two disks

## Problem

A run was downloaded only for a merge, or once its reads had paid for it. After a move or a failover, most of a task's state was therefore only in the object store, or on some former owner that nobody asked.
An outage of the store then [stopped the task](../bugs/storage/store-outage-stops-moved-tasks.md) at its first cold read, and soon all producers.

## Options

| Option | Outcome |
| --- | --- |
| Ask all workers for a file while the store is down | Built. It costs nothing while the store works, and covers any number of moves at once. It does not cover a worker that has failed or was released. |
| The owner and the standby download all runs in the background | Built, for those two cases. |
| A move copies all runs before its handover | Not built. A source task of the fleet has about 800 MB, and a move now takes seconds. |
| The leader records which workers have each run | Not built. It would add an entry per run to Raft, for what a search finds in a few round trips. |
| A drained worker stays until its runs are copied | Not built. By calculation, each scale-in would keep its machines for minutes. |

The copies get only idle time, start 20 s after a move, and keep to 5 MB/s per worker. Faster transfers [made outputs late](pacing-a-move.md) on one-core VMs, and the planner [took them for load](cold-files-after-migration.md).
A worker copies the runs of its own tasks first, since their other copy may have left with a released worker.

## Cost

- The workers' disks hold the state twice, while they have over 1.25 GiB free.
- Each run that an owner uploads is read once more, by the standby's holder. A move to a new worker is followed by a read of the whole task, in requests of 256 KiB.
- By calculation, that takes up to a tenth of a small VM's core.

## What remains

A file can still be only in the store: from the loss of a worker until its runs are copied, which takes 200 s per GB and worker, or longer without idle time.
The output of a merge also has one copy for that long. `ebb status` then names the task and the file.

## Wrong guesses

- **Hanging uploads take the threads of local work.** The pools have no limit. The opposite was true: a read that a peer had served left its request to the store hanging, and each took a thread.
- **The copies can go by size alone.** In the first real run, a worker was still copying its standbys' runs 35 s after a scale-in, and a task that left it then waited for the whole outage. That cause was inferred from the moves' times.
