# Spills during a migration's copy

## Problem

An export used to forbid spills on both sides, because the target had opened a fixed list of runs and the dirty
list was the only record of what it lacked. A write-heavy task therefore stopped once its dirty entries filled
half of the cache. With a silent target it stayed stopped until the copy's 15 s timeout, which breaks P4. With a
working target, the whole dirty set could end up in the pause, and in the target's memory.

`StateFaultTest.taskKeepsWritingWhileItsMigrationTargetIsSilent` pauses the target at the offer.

## Options

None of the rejected ones was built.

1. **Abort when the task must spill.** A task that always writes would never move, so a drain would never end.
2. **Upload each spill, and have the target open it too.** The target must then drop every cached entry that the
   new run may supersede, and the pause would wait for the object store.
3. **Send the spilled entries from their runs, and let the target spill as well.** Chosen. The stream stays "all
   that is newer than the base runs", in order.

A copy that is slower than the writes never converges. After three times the initial amount, the store is
writable only while the remainder is under a limit, which falls by half a byte for each byte sent. While the task
is slowed like that, 800 ms without progress abort the move.

## A trap

A flush drops a tombstone if no older run has its key. During an export that is wrong: the key may have been
written, sent and removed without ever reaching a run, and the target would keep it. Flushes now keep all
tombstones while an export is open (`ExportTest.spillKeepsTheRemovalOfAnExportedKey`).

## Limit

A task that rewrites the same few megabytes faster than they can be sent is slowed to half of the copy's rate
until its move ends. Shipping its inputs instead of its state would avoid that, and was not tried.
