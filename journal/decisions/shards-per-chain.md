# Shards per chain

## Problem

Every later chain had half of the first chain's shards. With `--max-workers 36`, the fleet had 72 source tasks and three chains of 36: 180 tasks, and up to 5,184 slices per tick from the sources alone.
That cost is the same at every hour, and on one machine it exceeded the night's events: 0.38 of a core against 0.30.

## Questions for the VMs

One machine has no cost per packet worth the name, and its loops take half the time that they take on the day's VMs. So twelve fixed one-core workers run the peak's rate, half of it and the night's, with one leg per truck.

1. What do the later chains' shards cost there, and what the source's? The same machines run each layout in turn.
2. Why does an event take 3.7 µs in the loops there? One run has the full 59 GB, and a profiler on some workers.

## Results

Twelve one-core AMD EPYC VMs ran the three layouts in the order 72 and 9, then 72 and 36, then 48, once each, with the same seed. Every answer was correct.
Cells are the busy cores of all twelve machines, less stolen time. Four workers had a profiler, and all an event log.

| Shards: source; scoring, alerting, rollups | 1,400,000/s | 700,000/s | 150,000/s | Packets/s between workers at 1,400,000/s | Alert p50 there, ms |
| --- | --- | --- | --- | --- | --- |
| 72; 36, 36, 36, as before | 7.28 | 4.95 | 2.64 | 8,260 | 142 to 168 |
| **72; 9, 9, 9** | **5.99** | **3.76** | **2.55** | 6,717 | 116 to 129 |
| 48; 6, 3, 1 | 6.18 | 3.97 | 2.51 | 6,620 | 121 to 170 |

An eighth saves 1.2 cores under load, which is twice what one machine had suggested. Fewer shards than that save nothing, so the source keeps two per worker, which the planner needs for an even load.
One generator lost over a core to its host in the later two runs, so their latencies compare poorly.

**Wrong guess: that the night gains most.** Twelve workers at 150,000/s are nearly all fixed cost, 0.19 of a core each, whatever the shards.

With the full 59 GB, the same machines were 0.60 busy at 1,400,000/s, and fell behind at 1,800,000/s. The loops took 3.0 µs an event instead of 2.5. Their profile is flat: state files and store reads 12%, user code 10%, rows 10%, handoffs 8%, call loops 8%.
On three workers, which are the coordinators too, 150,000/s were a load of 0.65 to 0.75.

## The price

A later chain runs on at most as many cores as it has shards, and the engine cannot know its cost when it is created. `--stage-shards` is the remedy until a chain can double while it runs.
Small clusters keep at least eight, or half as before, since their slices cost little.
