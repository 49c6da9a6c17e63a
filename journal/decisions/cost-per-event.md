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
| Logging parsed records, and omitting keys from handoffs | see [what is logged](what-is-logged.md) | yes |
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

## A second pass, with tighter comparisons

The chain now ran one worker's share of 400,000 trucks, with the downstream stages: 1.5 to 2.5 µs a position, depending
on the other guests. All variants warmed up and then shared one CPU for about 10 s, and two copies of one build agreed
within 3%. "Paired" is one run of two clusters of three workers at the same time, which swapped their CPUs every second.

| Change | Gain by itself, in the chain unless stated | Kept |
| --- | --- | --- |
| The parser compares each member's name with the previous record's bytes | 0 to 3% | yes |
| It counts a number's digits first, and converts only fields that are used | 0 to 4% | yes |
| No division or `Math.clamp` for most segments | 1 to 2% | yes |
| A branch for varints of one byte | 3% | yes |
| Rows copied as eight overlapping words, with no branch on their length | 2% | yes |
| A hint loads only the entry's header and the hinted lines | 2% | yes |
| Index tables at most half full; a read takes the entry that its hint found | 2 to 3% each in prototypes, 3% together | yes |
| The fence search continues from its prefetch, and counts crossings without a branch | 1% | yes |
| Huge pages for the heap and code, and no refinement thread | 2% for the pages; 5% paired, for both | yes |
| Huge pages for the state cache, from a pool of slabs (commit `eb014f1`) | 2%; 0.7% paired, with a slower preload | no |
| Fixed-width integers in the truck's state | 3%, for larger checkpoints | no |
| `Long.expand` and `Long.compress` for varints | 2%; they are slow on some CPUs | no |
| No checksum of handoffs, as a bound for one per batch | 2% | no |
| The serial collector | 2% | no |
| The JDK's default inlining | 4% | no |
| Its default `FreqInlineSize` alone | 2.5%; a loss of 2% paired, in the first minute | no |
| Batches of 64 or of 512 records | a loss of 2% and of 7% | no |
| Other allocation prefetching, larger object headers, no loop unrolling | none | no |
| No C2 for Netty, Kafka's classes, the log and streams | 7% in the first minute, on separate CPUs; that code stays slower for good | no |

**The whole tree gained less than these rows add up to.** Three paired runs of `97dd195` and `7f07c87`, with 150,000 trucks
at 330,000 positions/s, gave 1%, 3% and 4%. The p99 was 128 to 140 ms before, and 188 to 313 ms after. The later commit also
saves working sets, tags values with versions, and made 2 to 6 migrations against none. The shares were not isolated.

- **Wrong guess: TLB misses explain the slow loads.** A dependent load takes 175 ns over 8 MB and 383 ns over 512 MB, and with
  huge pages 168 and 321 ns. Huge pages also slow a start on one core, from about 3.0 s to 3.2 and 4.7 s in two runs.
- **Most of the earlier gap to the goal was the measurement.** On an idle machine, `97dd195` already made 347,503 events per
  CPU-second at 900,000 positions/s on four workers.

The profile of `7f07c87`, at 125,000 positions/s a worker, is flat. Tasks take 59%: state 22, routing and handoffs 11, parsing 7,
and fences and geometry 5. The loop's other work takes 18%, log replicas 9%, compilers 5% and Raft 4%. About 10% is waiting in
prefetch loops, which Java cannot overlap with computation. The next lever is a longer flush interval, since the p99 uses
half of its limit.

## The plain pipeline

The chain now read LZ4 batches of one worker's twelfth of 400,000 trucks, and encoded the parsed records for the log: 1.7 to 2.3 µs a
position on a busy machine. The variants ran in one JVM, each in its own class loader, and took turns every 80,000 positions. Their
outputs had equal checksums. A figure is the median ratio of a run, and runs differ by about 3%.

| Variant | Cost against the tuned pipeline of 0.1.0 |
| --- | --- |
| The [direct JSON reader](json-reader.md), and no `prefetchState` | 1.64 |
| The engine prefetches the entry that each key read last (`HintTable`) | 1.17 |
| Rows copied in words that do not overlap, a hash's last bytes as one word, and fence subcells (built together) | 1.13 |
| The reader's straight path and the varints below, against the tuned pipeline without those varints | 1.04; 1.08 |
| Fences prefetched per batch, as the example ships | 0.96; 0.99 |

| Change | Gain by itself | Kept |
| --- | --- | --- |
| Varints of an `int` spread by additions, and no branch for signed ones of one byte | 2 to 3% | yes |
| A mask of covered subcells before the fences' boxes | The lookup fell from 14 or 15% of the profile to 11%; within noise in the ratio | yes, it is less code |
| No loop over `prefetchState` for functions without one | none | no |
| The JDK's default inlining | 2 to 5%, for 3 to 5 more CPU-seconds of warm-up | no |
| The serial collector; with a young generation of 4 MB | none; a loss of 20% | no |
| `prefetchnta` for allocation, or the default `PerMethodTrapLimit` | a loss of 2 to 5% | no |

- **Wrong guess: an index with fewer loads makes the fence hint unnecessary.** A lookup still took 9% of a cluster's CPU, since 1.3 kB of
  allocation per position evicts even a table of 256 kB. The engine cannot prefetch a pipeline's own objects, so the example keeps that hint.
- **`HintTable` holds hashes.** Addresses would save a load, but every freed page invalidates them.

Small pipelines with string keys ran over the same input.

| Stage | Before | Short strings encoded in place | Also deadlines and list chunks in `HintTable` |
| --- | --- | --- | --- |
| A counter | 0.6 µs | 0.92 | |
| A counter with a TTL | 1.2 µs | 0.95 | 0.89 |
| A tumbling window | 1.3 µs | 0.95 | |
| A list of the last 20 records | 2.6 µs | 0.93 | 0.87 |

A map with a TTL and a new entry per record costs 8 µs, more than half of it in cache misses that no history predicts.

## Packing logged numbers

zstd finds few repeats in varints. `ColumnPacker` stores each column of a parsed batch in the bits of its range.

| Form of a position | Bytes | Time |
| --- | --- | --- |
| Varints | 24.0 | |
| Varints and zstd | 18.1 | 87 ns |
| Packed | 13.5 | 100 ns |

It reads the records' bytes and no schema, so a custom codec cannot break it. The handoff to scoring would pack to 15 bytes,
against 10 to 14 with zstd, since the benchmark's digests repeat. [`RecordPacker`](what-is-logged.md#packing-by-column) has since replaced both.

## Logging under saturation

Six one-core VMs fell behind at 700,000 positions/s, with 97 bytes per event between workers. One saturated worker's profile
had no encoding of parsed records at all, and 8% in zstd. A block that was unfinished at its commit was logged as it came, with 66 bytes
a position. So a worker that fell behind got more work. A wait for state had the same effect.

Such a block now waits until it is processed, as its producers' acknowledgements do anyway. The gain was not measured by itself.
Parsing it at the commit instead would tie an unprocessed block to one version of the pipeline. A block with a slice cannot wait, since
a receipt depends on it, and is never compacted. That concerns most blocks of producers with another partitioner.

## Collection pauses under overload

A queued batch was three objects per record, which each young collection copied. These are single runs of three
overloaded workers, and the last two rows are a pair at a higher load.

| Variant | 90th percentile | Longest pause |
| --- | --- | --- |
| Before | 17.6 ms | 29 ms |
| Messages created when they are read | 10.7 ms | 23 ms |
| Also a fixed young generation, no shrinking, and tenuring after one collection | 8.6 ms | 16 ms |
| The same | 11.1 ms | 117 ms |
| A minimum heap of 512 MB, and tenuring after three | 10.5 ms | 25 ms |

The third row was a mistake. In a heap of 256 MB, promoted queues and large log entries started one marking cycle after
another, and collection took 9% of the CPU in a profile.

## A third pass, with instruction counts

At the peak, the loops took 4.5 µs per event, and the goal was to halve that. **The chain became 15 to 18% cheaper, so the goal was missed.**

The chain now ran four of 36 source shards of 400,000 trucks, from LZ4 batches of about 280 records, and then scoring. It did not log.
Variants were separate JVMs that shared one CPU, with equal output checksums. The source part took 1.1 to 2.8 µs, depending on the other
guests, and two copies of one build differed by up to 4%. A gain under 3% is therefore uncertain.

| Change | Gain by itself | Kept |
| --- | --- | --- |
| A [compiled JSON reader](json-reader.md#third-decision-a-compiled-reader-for-each-layout) | 4 to 9% | yes |
| Huge pages for the state cache, by `GLIBC_TUNABLES` | 6 to 7% | yes |
| `Long.expand` and `Long.compress` for varints. The launcher disables their intrinsics on CPUs where those are slow. | 2 to 4% | yes |
| A read takes the predicted entry, with no hash and no search | 3 to 5% | yes |
| No call in the fast paths of `emit` and of JSON's words, and nested codecs inlined (built together) | 2 to 7% | yes |
| Rows copied once per batch and written back once, with repeated keys merged | none: reads fell from 4.4% to 1.9% of the profile, and the two passes took that back | yes |
| Prefetching the rows again before that write-back | 1.5% on one-core VMs, switched within one run; none in the chain | yes |
| Shorter paths for decimal keys, key comparisons and record headers | about 2% | yes |
| Small entries in pages of their own; no load past a short value | none in the chain, whose cache is small | yes |
| Fence buckets with 8 by 8 subcells, beside their offsets | 1% | no |
| `Unsafe.copyMemory` for short values | a loss of 3% | no |
| Batches of 128, 64 or 32 records, on one-core VMs | a loss of 3%, 5% and 12% | no |
| Inlining without size limits, also with the serial collector | 2 to 3%, for twice the compile time | no |
| A young generation of 3 MB, not counting its collections | none | no |
| AVX2 only, no loop optimizations, uncompressed pointers, trusted final fields | within noise | no |

Two more gains lie outside the chain:

- Running a tick's batches task by task, and not producer by producer, saves 7%. A task's own objects leave the 1 MB cache after about 700 other records.
- Each large array of a checkpoint started a marking cycle, since G1's adaptive threshold was near the heap's usual content. Marking and
  the barriers that it arms in compiled methods took 4.5 and 5.5% of three workers' CPU time. With a fixed threshold and a larger minimum heap they took 0.8%.

### The distance to the floor

The VM has no performance counters, so `ptrace` stepped through 900,000 instructions, and each was attributed to its compiled method.
The counts are rounded, and those of LZ4, records and scoring are estimates. The floor assumes hand-written code at 3 instructions
a cycle and 2.8 GHz, and 20 ns for an overlapped cache miss, which a C loop measured. The last column is a profile's shares of 1.2 µs, the chain's time on a quiet core.

| Step | Instructions | Cache misses | Floor | Measured |
| --- | --- | --- | --- | --- |
| LZ4 | 500 | | 35 ns | 55 ns |
| Record headers and messages | 400 | | 10 ns | 35 ns |
| JSON and validation | 1,100 | | 45 ns | 125 ns |
| Two keys' text, hash and shard | 450 | | 20 ns | 55 ns |
| Row lookup and write-back, with the undo log | 600 | 2 | 55 ns | 135 ns |
| Three reads and a write of values, with their codecs | 1,200 | | 35 ns | 125 ns |
| Blob prediction and read | 650 | 4 | 70 ns | 150 ns |
| Fences | 300 | 3 to 4 | 45 ns | 115 ns |
| Cosine and distances | 600 | | 40 ns | 65 ns |
| Handoff encoding and checksum | 550 | | 20 ns | 50 ns |
| Calls, `emit` and the stages' own objects | 1,400 | | 45 ns | 165 ns |
| Scoring and combining | 1,000 | | 45 ns | 125 ns |
| Total | 8,750 | 9 to 10 | 465 ns | 1,200 ns |

Packing the parsed records for the log adds about a tenth. A busy worker on a one-core VM needs 1.6 to 2.1 µs for the source part with that
packing, and 2.7 µs for all chains under a profiler. Every step slows about alike there.

- **Wrong guess: allocation evicts the cache.** A young generation that fits the L3 cache gained nothing, although a position allocates 1.3 kB.
- **Wrong guess: calls are the overhead.** Unlimited inlining gained 3%.
- With 3,600 trucks, whose state and fences stay in the CPU's cache, the source part costs 28% less. That bounds what any prefetching can gain.
- The remaining gap is spread over a dozen steps. Closing it takes generated code per chain, with fixed-width rows and no objects between stages.

Against the peers, the pass changed little, since they use the same JSON reader and codecs. A first series, at commit `e6a02b5a`, gave 344,438, 308,682 and 313,163 events
per CPU-second, against Jet's 230,934, and 150,782 in a run that other guests disturbed. Its p99 of 715 to 737 ms showed a [fault in pacing](producer-pacing.md#the-backoff-held-full-batches).
