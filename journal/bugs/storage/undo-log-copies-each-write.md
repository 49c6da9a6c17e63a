# The undo log copied an entry at each write

**Found by** an independent test of limits. One call that set 200,000 timers, or put a million small values into a sorted map, filled the heap.

**Cause.** The log skipped a copy only if its previous record was for the same entry. These calls alternate between two entries of 1 to 8 KiB.

**Fix.** Beyond 32 KiB, a transaction keeps a set of the entries that it has saved. An entry's header has no free bit for a mark, and a set from the first write on would slow every small call.

A sibling was off the heap: a loop that removes and writes one large value allocated a new entry each time, and none is freed within a transaction. After 4 MiB of replaced entries, a transaction no longer shrinks any.

**Test.** Two in `CacheTest`, which also roll the writes back.
