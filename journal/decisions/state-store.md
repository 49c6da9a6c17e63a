# The state store

## Problem

A one-core worker holds up to 20 GB of state and handles about 300,000 events a second, each with
about four reads and writes. A task must resume on another worker before its files arrive.

The design-time measurements ruled out the two usual answers. RocksDB cost 32 to 58 µs an event, and
cannot read a block remotely. With 1 GiB of small heap objects, every collector gave a p99 of seconds.

## Decisions

The alternatives below were rejected by reasoning. None was built or measured.

- **Runs are sorted by hash, not by key.** There are no scans, so key order buys only locality. Hash
  order makes the index 12 bytes a block for any key length, and the sort a radix sort of longs. The
  price is that consecutive list items fall into different blocks, and each costs a read when cold.
  [A later hash](read-ahead.md) keeps them together.
- **Appended pages with CLOCK, not slab classes.** Slabs strand memory when value sizes shift, and
  closing a task would visit each entry. Pages belong to one task and are freed whole.
- **Addresses from `malloc`, not a `MemorySegment` per page.** A segment object adds dependent loads
  to each access, and an address fits in an index slot. The price is that a bug in the `cache`
  package can crash the process. A cleaner frees the memory of engines that a simulated crash abandons.
- **Extendible hashing, not one table that doubles.** Rehashing tens of millions of entries would
  break the latency limit. Tables also merge, or each task would keep the index of its peak.
- **A checkpoint copies the dirty entries.** Copy-on-write would shorten the pause, but would add a
  test to every write and forbid moving entries while another thread reads them.
- **Fetched blocks are kept apart from the cache.** A block is immutable, so it cannot race with a
  write, and a retry makes progress however small the cache is.
- **Garbage is sampled by bytes.** A first draft sampled the first key of each block, which is
  unbiased by count. A run of 10,000 hot small entries and 10,000 cold 2 KiB ones would then look half
  garbage, and be rewritten again and again. The last key of a block is biased by size.
- **The export list has three ranges.** With only "sent" and "pending", a rewritten hot key goes to
  the front of the pending range, and cold dirty keys are never sent.

## A race with garbage collection

The worker deletes the objects of earlier epochs after an epoch's first checkpoint, asynchronously.
A merge that began before an aborted migration advanced the epoch could name its output with the old
epoch, and a later checkpoint could upload it just in time to be deleted. Reading the worker's code
showed this, not a test. `setEpoch` now cancels the merge in progress.

## Measurements

`docs/internals/state.md` has the figures. The machine had a load average of 17 to 21, and two runs of the same
code differed by up to 3x.

A get among a million keys took 1.0 to 2.0 µs, against 56 to 125 ns among a thousand. That looked
like a defect, but a plain pointer chase over 80 MB took 340 to 360 ns a step on the same core, so
the two dependent misses (slot, then entry) explain at least a third of it, and two thirds in the
better run. Fewer keys per event, or prefetching across a batch, would gain more than shorter code.

Huge pages were the first guess at a remedy, and the result is inconclusive. With
`GLIBC_TUNABLES=glibc.malloc.hugetlb=1` one run gave 0.9 µs, but the pointer chase was slower with
huge pages (450 to 480 ns). Repeat this on a quiet machine.

The first round of cold reads after a bulk load took 15 to 32 µs a read, against 3 to 10 µs later.
Merges and compilation shared the core then; the cause was not isolated. Reads from a cold disk were
not measured.

## Against RocksDB and heap objects

Throwaway builds ran the fleet's operators over other stores, [on one shared CPU](cost-per-event.md#a-second-pass-with-tighter-comparisons),
with 50,000 trucks, all state in memory and no checkpoints. Their outputs had the same checksums.

| Store | CPU per position | This store, in the same run |
| --- | --- | --- |
| RocksDB 10.1: no write-ahead log, in-place updates, filters, a row read once per batch | 20.7 µs | 2.4 µs |
| Decoded value states in a `HashMap`, with no undo log | 2.04 µs | 2.04 and 2.11 µs |

RocksDB had no write-back cache in front of it, so this compares whole stores, and not only their files. Heap objects skip
the codecs and gain nothing, probably because their cache misses do not overlap.
