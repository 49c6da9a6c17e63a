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

## What is left

The target of halving the cost is missed. In the last profile, of 2,240 ns, the engine's share against the prototype's at the same speed was about:

| Part | Engine | Prototype | What the prototype omits |
| --- | --- | --- | --- |
| Finding rows and blobs in memory | 190 | 90 | An index that is shared with the blobs, entry headers, key comparisons |
| Three reads, one write and a blob read | 320 | 80 | Cells found by a scan, a copy to and from a `byte[]` for the codec, the undo log, the store's commit |
| Loops and `emit` | 130 | 40 | Positions, checks of emitted records, size estimates |

Codecs that read native memory at fixed offsets would gain an estimated 50 ns, as a second implementation of the row layout. Skipping the
shard hash for a key that has a row would gain 20 ns, but would make a record's route depend on the cache after a change of the key's text.
In a cluster whose state was about twice its cache, cold reads took 2% of the CPU time, and eviction less than 0.5%, so neither was changed.
