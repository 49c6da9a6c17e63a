# The state of a standby

[The protocol](standby-protocol.md) needs three things of the store: the rows that changed between two cuts, a copy that applies
them whole, and a change of its base. At the fleet's peak that is 200,000 to 400,000 rows/s, within 8% of the CPU.

## Finding the changed rows

| Option | Verdict |
| --- | --- |
| The write observer of changelogs | It encodes every write, 5 to 10 per changed row. |
| A bit in each entry, and a scan | A cut would cost as much as the cache is large. |
| **Keep the changed entries at the end of the dirty list** | Chosen. Exports already did this. The first write after a cut swaps two elements. |
| A bitmap over the dirty list | I expected the swap's cache miss to matter, and designed this. The profile put 2.6% of a write in `markModified`, so I did not build it. |

An export read the dirty list bit by bit, and had to keep every tombstone and stop all merges meanwhile. A feed is always open, and can afford neither.
So a cut or a flush copies the changed rows at once. Only if they exceed 8 MiB does the feed read the flush's run, which then keeps its tombstones.

**A seed cannot come from the store's runs.** A merge mixes the spills since the checkpoint with older runs, and drops the tombstones that the seed needs.
`FlushHistory` therefore retains the files of all flushes since the committed checkpoint. A full disk releases them, and seeds then wait for the next commit.

## The standby

It is an ordinary store that is not active, so a promotion changes a phase and copies nothing. Its changes since the base are dirty entries and spills.

- **Whole deltas.** Chunks wait on the heap until their cut is confirmed. A seed or an oversized delta is applied at once, and the store is at no cut meanwhile.
  That one rule also covers a seed larger than the cache.
- **Rebase.** The dirty list's boundary marks the rows up to a checkpoint's cut. Spills before that cut go with them: a spill that stayed would hide a row that has become clean.
  A rebase that cleans nothing is always right, so one mark suffices, and a commit may arrive before its deltas.
- **Tombstones.** A standby's spill keeps all of them, since its next base may have a key that no run has now.
- **Names.** A previous owner may still be deleting the objects of earlier epochs. So a promotion renames the spills before any is uploaded.
- **Giving way.** Evicting a standby whenever dirty rows reach their limit would seed it again and again on a write-heavy worker. It spills first, and is evicted only where an owner would block.

## Cost

`StandbyBenchmark`: 16 tasks of 20,000 rows of 48 bytes, five writes per row and cut, simulated I/O, one core of a shared AMD EPYC VM.
Nanoseconds per row, in three runs each. The first two versions took turns on each core, and the third ran two minutes later.

| Version | Cut and encode | Apply and rebase | Checkpoints and merges |
| --- | --- | --- | --- |
| First | 156; 151; 173 | 183; 166; 182 | 679; 566; 649 |
| Loading 64 entries ahead in cuts, flushes and sorted snapshots | 46; 35; 54 | 168; 128; 157 | 520; 334; 468 |
| Also storing chunks by byte position | 96; 115; 111 | 198; 229; 284 | 464; 366; 424 |

That is about 0.14 of a core for the whole cluster at 400,000 rows/s, without compression and the network. The checkpoint column varies much: the second version gave 561 to 733 without standbys.
A write took 103 to 196 ns with a standby, and 148 to 207 without, so tracking is below this machine's noise.

Bytes per row, for the entries of small runs of `bench fleet`, shuffled, and packed by a throwaway script with zstd at level 1:

| Rows | Plain | zstd | Grouped by lengths, zstd | **Also by byte position, zstd** |
| --- | --- | --- | --- | --- |
| Trucks, one run each of two tasks | 73; 65 | 58; 50 | 53; 45 | 40; 36 |
| The second chain's, two runs of one task | 11; 12 | 5.1; 5.3 | 4.2; 4.6 | 2.8; 3.1 |
| The third chain's, two runs of one task | 275; 260 | 60; 62 | 59; 61 | 70; 58 |

So byte positions save 16 bytes of a truck's row for about 150 ns, and do nothing for large rows, which are left as they are.
A difference to the row's previous value would need a second copy of every row on the owner, and was not tried.

## What the tests found

- `StandbyModelTest` hung: a demoted store was evicted before its listener was set. A listener now also hears of an earlier eviction.
- It refused a valid chunk, because I took the keys of a chunk to be distinct. A hot entry can be loaded, evicted and loaded again.
- One of about 600 seeds crashed a demoted store. It had merged the runs of its base, and the next owner's checkpoint was equal to that base, so it loaded no index.
- I removed 12 rules of the feed and the standby one at a time. Two removals failed no test: the tombstones of a standby's spill, and discarding a working set that was read for an earlier base. Each has a test now.
