# Records with optional fields made a PostgreSQL backend take over 1 GiB

**Found by** an independent test of [the sink without session state](../../decisions/jdbc-without-session-state.md), with 60 optional columns and 12,000 records that each had about 80% of them. A backend's peak was 1,146 MiB, and 68 MiB with 0.4.0.

**Cause.** One `DO` block had a branch for each set of fields in the transaction, and PL/pgSQL keeps each branch's plan until the block ends.

**Fix.** A transaction starts another block, with its own setting for the records, once the plans would cover 8,192 columns. A fixed count of plans would be too many for a wide table, and too few for a narrow one. The same run now peaks at 127 MiB.

**Cost.** Two round trips for each further block, which plans its statements anew.

**Test.** `JdbcSinkIT.boundsItsPlansAndKeepsTheOrderOfRecordsWithDifferentFields`.
