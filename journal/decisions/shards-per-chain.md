# Shards per chain

## Problem

Every later chain had half of the first chain's shards. With `--max-workers 36`, the fleet had 72 source tasks and three chains of 36: 180 tasks, and up to 5,184 slices per tick from the sources alone.
That cost is the same at every hour, and on one machine it exceeded the night's events: 0.38 of a core against 0.30.

## Questions for the VMs

One machine has no cost per packet worth the name, and its loops take half the time that they take on the day's VMs. So twelve fixed one-core workers run the peak's rate, half of it and the night's, with one leg per truck.

1. What do the later chains' shards cost there, and what the source's? The same machines run each layout in turn.
2. Why does an event take 3.7 µs in the loops there? One run has the full 59 GB, and a profiler on some workers.
