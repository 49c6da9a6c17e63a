# The migration's state machine

## Problem

A migration was four states and five flags. The leader gave up after 30 s while the source copied for 60, and an abort before the handover was not
reported. The source held the task's lock throughout, so repeated attempts kept it from taking checkpoints.

## Decisions

- The leader sets the only deadline, and the source reports every abort. Retries back off.
- The lock is held only to start the export, and for the last 4 MiB. To the export, a checkpoint is one more spill.
- The last 4 MiB are not paced, since they are mostly what the task keeps rewriting.
- The task freezes right after a round's commit, when little is unlogged. This was not measured by itself.

## Results

One key with 300 MB of state, a 64 MB cache and 5,000 updates/s, on one machine: its worker was killed during a drain three times, and new outputs followed
after 1.0, 1.4 and 2.9 s.

Each row is one run on one-core VMs with 400,000 trucks and 28 shards. The hosts were shared, and the same machines' speed varied widely between runs.

| Placement and load | Pause: p50, p99, longest | Latency |
| --- | --- | --- |
| The planner's; 3.3 GB, a ramp from 100,000 to 1,000,000 positions/s; without the first 40 moves, of the preload | 30, 128, 151 ms | Most of the ramp was late, by up to 1.4 s. |
| Even, with ticks of 55 ms; 1.6 GB, 300,000 positions/s, between 7 and 14 workers | 70, 326, 391 ms | 11 of 20 windows were late. The worst had 578 ms in a scale-out, 905 in a scale-in, and 366 without any move. |
| Even, with ticks of 30 ms; 400,000 positions/s | 66, 199, 260 ms | Late also without moves |

The goals of 100 ms at p99 and no late window are missed. In late windows, the traces mostly name a queue on a worker whose core is full.
A pause has four message hops that each wait for such a loop.

## Later

Most of a fleet task's 33 MB are its trucks' current legs. The target now loads those from the object store: see
[moves-as-clients-see-them.md](moves-as-clients-see-them.md).
