# A table that a rollback brought back was empty, without a warning

**Found by** an independent test of the operator's tools. The second deploy needed no flag, and 0 of 10 lookups found their row.

**Cause.** A table begins new rows when its name returns, since the old ones have missed deletions. `LayoutComparison` treated it as any keyed stage, whose entries return.

**Fix.** Both deploys say so, and both need `--allow-loss`.

**Test.** `TableReturnTest`.

**Cost.** A rollback over a table's removal needs the flag.
