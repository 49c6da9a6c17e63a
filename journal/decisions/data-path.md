# The data path

## Problem

One thread took 2,200 ns from a fleet event's LZ4 batch to its outputs. A prototype runtime with the unchanged stages took 950, and
hand-written code on flat arrays 520. The prototype had only `int` keys, and no eviction, timers, dead letters or replay.

The profile of the engine gave, of 2,090 ns: rows 307, the blob read and its prediction 227, the operator loop and its guards 250,
`combine` 58, JSON 147, log and handoff packing 540, and the stages' own code 350.

## Method

Each variant is a JVM that has warmed up. All take turns of about 80,000 events on one reserved CPU, and a figure is the median ratio of
40 turns. Their output totals were equal. The machine is a shared AMD EPYC VM, whose other CPUs ran builds: one build's time varied from
1,430 to 1,830 ns between runs, and two JVMs of one build differed by up to 3% within a run. A gain below that is not established.
`DataPathBenchmark` is the same workload as a program of its own, with the rollups checked.

## The fleet

Ratios to the engine before this work, which took 1.03 times the third release's time. Each row includes those above it.

| Change | Ratio | Kept |
| --- | --- | --- |
| Each call copies its row, and its commit writes it back. A link in the row replaces `HintTable`. | 0.98; 1.02 | the link |
| Cells are read and written in the cache's entry, with its undo log | 0.97; 0.95 | yes |
| One row codec per class, and not per task. Each emitted record is now checked, by a `DryRun`, which also replaces `combine`'s trial encoding and the sampled encodings. | 0.93; 0.98; 0.95 | yes |
| A copy of the call loop per function and of the value's accessor per codec (`ClassCopies`), 32 calls per run of the loop, the JDK's `MaxInlineLevel` | 0.86; 0.92 | yes |
| A union's check in one method, and forced inlining of `UnsafeApi` | 0.87; 0.88 | yes |
| Rows and blobs loaded again in windows of 32, just before their calls | 0.89; 0.90 | no |
| After a merge with the new maps, and with their prefetch limited to frequently used states | 0.91; 0.92 | yes |
| Keys selected and hashed in a loop of their own | 0.89; 0.89 | yes |
| Linked rows on the pages of survivors, with 16 spare bytes | 0.88; 0.87 | yes |

With the [packing from rows](packing-records.md), the whole took 0.84 and 0.85 of the third release's time, in one run. That release lacks the check of emitted records.

**A cluster did not confirm that gain.** Two alternating pairs of `ebb bench fleet --workers 2 --rate 320000 --trucks 64000 --legs 2 --warm-up 40s --duration 12s`,
without an AOT cache and with all other changes of that time, gave the figures below. All answers were correct. Two runs of one build differ by more than
the builds do, and the cause of the missing gain was not isolated. The compiler explains little: C2 took 7.0 s in the single thread's warm-up, against 6.1 s.

| Build | Events per CPU-second | Alert p99 |
| --- | --- | --- |
| The third release | 239,810; 258,783 | 180; 168 ms |
| This work | 253,276; 234,700 | 173; 408 ms |

`ebb bench records --warm-up 15s --duration 8s`, in three alternating pairs, took 0.99, 0.94 and 1.03 µs per record with the third release,
and 0.97, 0.80 and 0.98 with this work.

## Another pipeline

The second workload parses JSON clicks, keeps a record with a string for each of 200,000 skewed string keys, re-keys by page, updates a
plain class, and writes every fourth record as JSON. All its codecs are JSON formats. Its profile had nothing in common with the fleet's.
The changes were built together, so these are shares of two profiles, of 2,180 and 1,630 ns, on a busy CPU.

| Part, ns per record | Before | After | Change |
| --- | --- | --- | --- |
| Decoding and encoding the plain class | 333 | 108 | Method handles in place of `Field.get` and `Field.set` |
| Storing two values whose lengths vary | 218 | 124 | The cell is resized within its entry. |
| A JSON message for every fourth record | 194 | 99 | `DirectWriter` for plain records, which falls back on Jackson as the reader does |
| Decoding a handoff | 117 | 68 | No `ObjectTable` for a type without objects, and no copy of a string's bytes |

In one run by turns, these changes took it from 1,447 to 1,212 ns, a ratio of 0.84. The changes for the fleet had gained nothing here: the engine
before them took 1,430 ns, without the check of emitted records. The third release, which stores and sends JSON, took 4,082 ns.

## Links

A link is an address, so it saves the index's slot and the hint table's. It must not outlive its page.

| Option | Why not |
| --- | --- |
| A back pointer in the target, cleared at each move | 8 bytes in every entry, and a write for each read of a map with random keys |
| The target's hash, as before | Keeps one dependent cache miss and a second search |
| Invalid after any freed page | A cache at its capacity frees pages all the time. |
| **A generation per region of addresses** | Chosen: 12 bytes in the rows that need it, and 4 KiB per task |

The target's key is still compared, so a link cannot give a wrong answer.

## The whole cluster

`ebb bench fleet --workers 12 --rate 2000000 --trucks 400000 --legs 4 --threads 16 --all-partitions --warm-up 70s --duration 40s` ran in turn with the release,
on a 32-core AMD EPYC VM with stolen time. Every answer was correct. The new build also has standbys, the check at `emit`, and workers as child processes.

| Three runs | Events per CPU-second | Late windows of 4 | Worst p99 |
| --- | --- | --- | --- |
| `7cd95514` | 259,828; 234,807; 251,959 | 2; 4; 3 | 550; 8,094; 395 ms |
| `f0756d10` | 233,537; 257,238; 272,408 | 4; 2; 0 | 1,141; 2,595; 259 ms |

The medians' ratio is 1.02, within the release's range. So the gain on one thread does not show in a cluster. Those three additions may offset it, as [a later profile](cluster-cost.md) confirmed.

## Wrong guesses

- **That the batch's copy of the rows was the cost.** Removing the copy, the search for duplicate keys and the write-back gained 2%. Each of
  three stages then waited for the row's cache lines itself. The larger cost was some 70 calls per event, most through an interface whose
  profile all stages shared.
- **That the JIT compiler's result is stable.** With `MaxInlineLevel=9`, a wrapper around one load was sometimes not inlined. One copy of 48 bytes took 17 ns in one
  JVM and 55 in the next. In a cluster, `UnsafeApi.putLong` was a real call even at the default depth.
- **That reloading lines into the first-level cache helps.** It lost 2%.
- **That `String.getBytes` beats a loop over the characters.** For 9 to 25 characters, the loop took 19 ns, UTF-8 bytes with a check 26, and the
  deprecated copy of low bytes 16. Decoding went from 21 to 14.
- **That a hint cannot fail.** Preloading the rows of a whole batch threw for one oversized key, within another key's call.
  `FaultyCallbackTest` missed the results of three such calls.
- Writes in place reach the changelog one by one, where the batch's copy had merged them. `ChangelogBuffer` now keeps the last write of each key, for all kinds of state.

## What the first pass left

The target of halving the cost is missed. In the last profile, of 2,240 ns, the engine's share against the prototype's at the same speed was about:

| Part | Engine | Prototype | What the prototype omits |
| --- | --- | --- | --- |
| Finding rows and blobs in memory | 190 | 90 | An index that is shared with the blobs, entry headers, key comparisons |
| Three reads, one write and a blob read | 320 | 80 | Cells found by a scan, a copy to and from a `byte[]` for the codec, the undo log, the store's commit |
| Loops and `emit` | 130 | 40 | Positions, checks of emitted records, size estimates |

Codecs that read native memory at fixed offsets would gain an estimated 50 ns, as a second implementation of the row layout. Skipping the
shard hash for a key that has a row would gain 20 ns, but would make a record's route depend on the cache after a change of the key's text.
In a cluster whose state was about twice its cache, cold reads took 2% of the CPU time, and eviction less than 0.5%, so neither was changed.

## A second pass

The target was 0.55 of the third release's time. **It is missed.** The method is as above, and all output totals were equal.

| Fleet, against the third release | Three runs |
| --- | --- |
| Before this pass | 0.89; 0.86; 0.87 |
| After it, in two JVMs per run | 0.82, 0.83; 0.80, 0.81; 0.80, 0.81 |
| The prototype | 0.45; 0.43; 0.43 |

A second pipeline has string keys, JSON formats as codecs, two keyed stages and a JSON sink. In one run with two JVMs of each build, it took
0.80 and 0.81 after this pass, against 1 and 0.93 before it. The fleet's cluster was not timed for these changes alone.

### Where the difference is

The engine and the prototype took turns on one busy CPU under a profiler, late in this pass.

| Part, ns per event | Engine | Prototype |
| --- | --- | --- |
| JSON, geometry, the fences' loads and the stages' other code | 679 | 636 |
| LZ4, and the records' headers and objects | 223 | 85 |
| Waiting for rows and blobs, and finding rows | 226 | 119 |
| Three reads, one write, `getState` and the commit | 305 | 86 |
| The blob read, and maps | 188 | 100 |
| Loops, `emit`, size estimates and hints | 231 | 61 |
| Keys, routing and encoding handoffs | 189 | 78 |
| Packing, unpacking and decoding handoffs | 274 | 155 |
| Packing for the log | 107 | 49 |
| `combine`, sinks, timers and the rest | 195 | 86 |
| Total | 2,615 | 1,453 |

No part has a fifth of the difference. Even the same LZ4 call takes 107 ns against 72, so the engine's larger use of the CPU's caches seems to slow all code.

### Each change by itself

Two JVMs of one build differ by up to 5%, which hides any one change. So a throwaway switch selected one of 13 variants for each interval of 16,000 events
within one JVM. A variant without any change differed by 0.2% and 0.4%.

| Change | Gain: fleet; strings | Kept |
| --- | --- | --- |
| A short row's cell is found and copied in one call, at its address | 2.6%; 1.3% | yes |
| A batch's handoffs are encoded into one buffer with one checksum update, and a batch of local records is passed on whole | 2.1%; 2.8% | yes |
| A run of one link's handoffs is decoded in one loop | 0.7%; 0.4% | yes |
| A copy takes only the cell's bytes. Blocks of 32 bytes reached into a line that no prefetch had loaded. | 0; 1.3% | yes, it is less code |
| The cache tries the entry that it found last, since a write often follows a read | -0.5%; 1.1% | yes, for maps and timers |
| A linked blob is read without a second comparison of its key | 0.5% | no |
| The next record's row and blob are loaded one call ahead | 0 | no |
| Batches of 170, 128 and 85 records | 0, -0.7%, -1.5% | no |
| `Unsafe.copyMemory` for cells and blob reads | -1% to 0 | no |

These were compared between JVMs, or not by themselves.

| Change | Result | Kept |
| --- | --- | --- |
| `MaxTrivialSize=20`. The disassembly had calls of `Unsafe.convEndian` and `NativeMemory.getLong`. | 0.90 in one run, 0.98 and 0.99 in another, for 0.3 to 1.3 s more of C2 | yes |
| Without the `Tier2` and `Tier3` options, after that | 0.94 and 0.98, for 3 s more of C2 | no |
| The JDK's inlining limits, after that | 0.97 and 0.98, for 6 to 9 s more of C2 | no |
| AVX2 only, and other distances and instructions for allocation prefetches | none. Without those prefetches it is 1.11. | no |
| Small integer keys hashed in registers; padded nulls and nested codecs without a receiver check; narrow numbers packed in groups; JSON values skipped without a conversion | not isolated | yes |
| After a speculation that found no further miss, only a batch's second miss starts one. It had taken 1.7% of a cluster's CPU. | not measured | yes |

The same switch removed each guarantee, which bounds what any redesign of it could gain.

| Removed | Gain: fleet; strings |
| --- | --- |
| The check at `emit` | 1.9%; 0.5% |
| Size estimates | 2.0%; 1.0% |
| The undo log's copy | 1.0%; 1.7% |
| The store's commit, other than the cache's | 1.6%; none |
| All encoding and packing for the log | 4.9%; 12.8% |

So checks by type and an undo per batch were not built. Nor were codecs on native memory, or rows as handoffs.

### Wrong guesses of this pass

- **That the profile shows what a part costs.** It gave the check at `emit` 2.5%, and the first load of a row 1.1%. Loading that row earlier gained nothing.
- **That failed store forwarding explains the cost of a cell's copy.** Three added failures per event cost 1.5%, and three added forwarded loads 1.3%. One more line from memory per event costs 0.7%.
- **That any number of variants can take turns.** With 6 or 9, the `combine` stages' flush in every third interval added 4% to each third variant. The number must be prime to that period.
