# Rows by address

**Problem.** The fleet's data path took 1,693 ns an event. Rows and blob reads had 435 ns of that, maps, combining and sinks 160, and loops, emits and keys 207. A prototype without Ebb's guarantees needed 80, 90 and 60.
[Two rounds of tuning](cost-per-event.md) had gained nothing there.

The profile showed layers, not one slow step. A value's read or write passed five classes, saved its whole row for the undo, swapped two entries of the dirty list, and ended in a full commit. A blob read built a key that the row's link had already identified.

| Part | Option | Outcome |
| --- | --- | --- |
| Hot rows | A second table of fixed-width slots, encoded only at a cut | Not built. Each tick cuts a delta for the standby, and a truck changes about once between two cuts, so each write would still be encoded. It also doubles a hot row's memory. |
| | **Address the cell in its cache entry** | Chosen. A batch resolves each key's row once, for all stages of the chain. A codec of fixed width yields accessors with constant offsets, so the stored form is the slot. |
| Undo | Per batch, with a slow repetition after a failure | Not built. A repetition calls user code twice, and saves only about 15 instructions a write. |
| | **Save the overwritten bytes** | Chosen. A call that has only overwritten cells commits by resetting one index. |
| Dirty entries | **A bit per entry** | Chosen, instead of a swap that touched a second entry. |
| Blobs | **The link has a tag of its state, and the entry's key suffix is compared** | Chosen. No key is built or hashed. |
| | Trust the link without the entry's header | Rejected. It saves one cache line, about 0.8%, and a stale link would give a wrong answer. |
| Sizes of outputs | **A record of only numbers has the size of its class** | Chosen, instead of encoding samples. |

`KeyedCallModelTest` came first, and passed on the old code. It runs seeded chains of calls that read, write, fail and miss, with several key types and cache sizes, against plain maps.
It and the unit tests caught all five bugs that were planted afterwards: no cancellation of an overwrite, no check of the key suffix, one undo record for two ranges, addresses kept after a page was freed, and no dirty bit.

## Gains

The machine was shared and noisy. So two builds replayed the fleet's blocks **at the same time on one CPU**, with equal output checksums, and each row is their ratio of CPU time for the whole data path.

| Step | Time against the step before |
| --- | --- |
| Cells by address, tagged links, the light commit and the dirty bits | 0.95 |
| Generated accessors | 0.98 |
| Flat sizes, and a copy of the loop for hints and combining functions | Not isolated |
| Forced inlining, hashes of short keys without a loop, a virtual call for the emit check | 0.985 |

In profiles of real clusters, the keyed loops fell from 4.84 to 4.2 times the unchanged parsing.

`ebb bench fleet` gains less. Two clusters of one worker ran at the same time on the same CPUs, at 90,000 positions/s with 33,000 trucks and 6 shards. All answers were correct.

| Build | Its events per CPU-second | Those of 0.5.0 |
| --- | --- | --- |
| `c62e5b0a`, the first two steps | 154,585 | 152,149 |
| `f8f4a8b9`, all steps and other changes, such as [typed columns](typed-columns.md) | 157,994; 155,992 | 150,471; 149,718 |

A pair in turn gave 202,578 for 0.5.0 and 131,258 for `c62e5b0a`, whose generator was slower too. Runs in turn cannot show a gain of this size on such a machine.

**The prototype's figures were not reached.** What remains is flat:

| Part | Share of the data path | Of which waits for memory |
| --- | --- | --- |
| Rows | 13% | 2.2% |
| Blob reads | 7.6% | 2.5% |
| Emits | 3.8% | |
| Maps | 2.9% | |
| Key loop | 2.5% | |
| Combining | 2% | |

## Wrong guesses

- **TLB misses.** A pointer chase through the cache's pages lost at most 30 ns a step to them.
- **Batches that outgrow the CPU's cache.** Batches of 50 instead of 250 records gained nothing. An event allocates 1,360 bytes, and those misses are spread over all code.
- **A few large methods keep the compiler busy.** C2 compiled 1,698 methods, and none took over 3% of its time.
- **The JVM's prefetches for allocation.** On an Intel Ice Lake VM, `prefetchnta` instead of `prefetchw`, or twice the distance, changed the time by 0 to 2%. AMD's Zen has `prefetchnta` as its default, and was not tried.
