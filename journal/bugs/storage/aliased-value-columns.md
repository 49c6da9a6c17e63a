# A value read another state's cell in a task with over 511 tables

**Found by** an independent test of limits. A stage had 600 `ValueState<Long>`, and 65 of 60,000 running totals were wrong, without any error.

**Cause.** A cell's header has nine bits for its column, which is a table number. A write checked that bound, and gave the value an entry of its own beyond it.
The fast path of a read did not, and `Cells.createHeader` dropped the higher bits. So column N read the cached cell of column N - 512.

**Fix.** A column beyond the bound has no cells. Each packed field of the state now checks its range where it is written: a cell's column and length, a tree node's lengths,
a map cell's lengths, a deadline, the count of a row's timers, and the count of an entry's links. None of the others could overflow, since their callers check or clamp.

`ReplayRules.ALIASED_COLUMNS` repeats the wrong reads in the blocks of 0.4.0, whose outputs have been released. So an upgraded cluster needs feature level 5 for the fix.

**Test.** `FieldWidthTest` uses table numbers around each power of two from 64 to 16,384 with each kind of state, and value lengths on both sides of 96, 127, 256 and 65,536.
An earlier model test had 1,022 values, but it chose them at random, and so almost never read the later column of a pair while the earlier had a cell.
