# Warm-up and memory latency on one core

## Problem

The first complete version answered everything correctly, but at 90,000 to 110,000 events per CPU-second,
against an estimated roofline of 590,000. A profile of one worker (async-profiler, 100,000 trucks, 100,000
positions/s on that worker) showed two costs that the estimate had left out:

- 21% of the samples were in the state cache's hash lookup, waiting for memory.
- 16 to 34% were in the JIT compilers, still, a minute after the start.

All figures here are single runs on a shared AMD EPYC VM with other jobs running, so allow 10%. A small C
program measured 210 to 485 ns for a dependent load there (4 to 500 MB, with huge pages or without), and
16 to 23 ns for independent ones. The estimate had assumed about 100 ns.

## Options

Three workers, 100,000 trucks with 2 legs, 150,000 positions/s, 60 s of warm-up. The rows of one group ran
at the same time, on separate CPUs.

| Group | Variant | Events per CPU-second | Kept |
| --- | --- | --- | --- |
| 1 | G1 | 109,000 | yes |
| 1 | Serial collector, 64 MB young generation | 116,000 | no |
| 1 | The same with transparent huge pages | 110,000 | no |
| 2 | No prefetching | 99,000 | |
| 2 | Prefetching each batch's state entries | 110,000 | yes |
| 3 | Default compiler settings (C2: 21.8 CPU-seconds per worker) | 125,000 | |
| 3 | C2 thresholds 10 to 30 times higher (6.3 CPU-seconds) | 110,000 | no |
| 3 | Less inlining (13.1 CPU-seconds) | 136,000 | yes |

- **Wrong guess: G1's write barrier.** Operators are long-lived and store young records, so it seemed that
  each store would pay a fence. The serial collector, which has none, gained no more than the noise, and would
  bring full collections.
- **Wrong guess: TLB misses.** Huge pages changed nothing, in Java or in C, and first touching them cost six
  times as much per byte on this VM.
- **Prefetching** runs each link of the lookup (slot, entry, value) for a whole batch in one loop, so the
  misses overlap. Value state needs no help from the user. Maps and blobs need `prefetchState`, because only
  the function knows the entry's name.
- **Higher thresholds** saved the most compilation, but left the per-message code with profiling counters,
  and the worker's loop then took 25% more CPU for good.

## A task on a new JVM

See [moving-tasks-to-a-new-jvm.md](moving-tasks-to-a-new-jvm.md).
