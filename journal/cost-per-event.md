# The cost of an event

## Problem

The fleet's light profile cost 6.6 µs of CPU per position (152,000 per CPU-second), against a goal of 3.3 µs.
A profile put 66% of that in the tasks: 31% in state lookups, 11% in the queues between stages, and 6% each
in the parser and the fence index.

## Method

All figures are from a shared AMD EPYC VM whose speed varied by 1.7x from second to second, with other
guests on the same cores. "Chain" is a throwaway program that runs the production operators and state cache
over 3 million generated positions of 50,000 trucks, with no log or network. It reports the 5th percentile
of 60,000-position intervals. Where that was too noisy, two builds shared one CPU at the same time, and
their thread CPU times give a ratio. "Cluster" is one run of `bin/ebb bench fleet --trucks 150000 --legs 2
--warm-up 45s --duration 30s` on three workers, under a profiler.

## Roofline

Estimates for one position on this hardware, where an overlapped cache miss costs about 25 ns and a
dependent one 200 to 500 ns. The last column applies the final profile's shares to its 4.5 µs.

| Step | Floor | From | Measured |
| --- | --- | --- | --- |
| Receive, check, decompress | 0.15 µs | 64 bytes at 1 ns, and 120 ns of LZ4 | 0.2 µs |
| Parse | 0.15 µs | the fastest library's time | 0.45 µs |
| State | 0.2 µs | five overlapped misses, one decode and one encode | 1.0 µs |
| Fences and geometry | 0.2 µs | three overlapped misses, five segments, a cosine | 0.4 µs |
| Queues, handoff, combining, encoding for the log | 0.15 µs | 48 bytes encoded, 24 decoded | 0.8 µs |
| Log, three copies | 0.4 µs | 48 bytes at 9 ns | 0.4 µs in replicas |
| Checkpoints and output | 0.05 µs | | 0.1 µs |
| Per message, compiler, Raft | 0 | | 1.15 µs, of which the compiler has 0.4 |
| Total | 1.3 µs | | 4.5 µs |

The chain alone takes 1.45 µs when the core is quiet, and about 2.7 µs in the cluster on the busy machine.

## Changes

| Change | Gain by itself | Kept |
| --- | --- | --- |
| Whole batches between stages in new arrays, and one row per key, looked up once per batch (built together) | Chain 2,318 to 1,710 ns | yes |
| Integers read and written a word at a time, and fence cells touched per record | 4% | yes |
| Agrona's `UnsafeApi` for the cache, and fences prefetched by level (built together) | 16% | yes |
| Copying small entries by words, not in bulk | under 1% | no |
| Transparent huge pages | within noise | no |
| A 16 MB young generation | within noise | no |
| The JVM's default inlining | 5% in the chain; see [start-up](start-up-and-idle-cost.md) for its cost | no |
| Logging parsed records, and omitting keys from handoffs | see below | yes |
| Processing an open block | not isolated | yes |

The cluster went from 152,000 events per CPU-second to 189,000 after the first two rows (both at 400,000
positions/s), and to 220,000 after all (at 500,000).

- **Wrong guess: branch mispredictions in the codecs and the parser.** Removing them gained 4%.
- **Wrong guess: a prefetch in the per-record hook overlaps.** At 60 instructions per record, the processor's
  window holds about five records, and the fence prefetch still took 115 ns. Only loops of a few instructions
  overlap well.
- **A memory segment is not free.** The disassembly showed `NativeMemory.getInt`, one load, being called and
  not inlined. The likely cause is that each access inlines dozens of checking methods first.
- **Rows cost something.** Setting a small value now reads its row first. Large values still need no read.

## What is logged

A position arrives as about 60 bytes of LZ4 JSON, and parses to about 24. Since a block is
[processed before it is logged](process-before-logging.md), the log can hold either.

Six one-core VMs, 360,000 positions/s, the two builds in turn, three runs each. The table has the mean of all
workers over the run's last 15 s sample. Migrations are in these figures, as the planner did not settle.

| Log | Sent, MB/s | Machine CPU, % | Alert p99, ms |
| --- | --- | --- | --- |
| Raw batches | 12.0; 13.0; 13.5 | 59; 58; 61 | 2,105; 1,091; 913 |
| Parsed records | 18.2; 8.1; 7.9 | 64; 52; 52 | no verdict; 325; 3,400 |

The first run with parsed records had not finished when the next one was due, for a reason that is not known.
The other five were correct. Those two with parsed records sent 38% fewer bytes, and used 13% less CPU.

Not built: compressing a whole entry, since zstd took 250 ns per record to decode alone at design time; and
logging only a handoff's order, which would put 10 s of slices into every checkpoint and migration.

## Processing an open block

A round used to seal, process and then commit, so a hop took the flush interval times (1 + load). Now a batch
is processed when it has 160 records or 1 ms of work. Its end is logged as a marker, so a replay uses the same
batches. The block stays one block, so the number of slices does not grow.

## Timers

A throwaway program ran one keyed stage over 500,000 keys, with no checkpoints.

| Pattern | Two entries per timer | Timers in the key's row, wakeups in chunks |
| --- | --- | --- |
| Each record sets a timer 5 to 10 s ahead, which later fires | 5.4 to 7.2 µs | 2.5 to 2.8 µs |
| Each record postpones its key's timer | 6.0 to 10.5 µs | 1.0 to 1.2 µs |

Timers of one millisecond no longer fire in the order of their creation. In the same program, updating a value
took 0.18 µs, a map entry without a hint 1.2 µs, and appending to a list and removing its head 2 to 5 µs. Lists
are the next gap: every element leaves a tombstone.
