# The JDBC sink rejected an array literal for a `bytea[]` column

**Found by** an independent test of the fix in [jdbc-values.md](jdbc-values.md). `"{}"` was rejected as not Base64, and 0.4.0 stored it.

**Cause.** The table's description did not tell an array from its element.

**Fix.** It marks arrays, and only the strings inside a JSON array are converted for them.

**Test.** `JdbcSinkIT.storesBytesAndZonedTimesAsEbbWritesThem`.
