# A tombstone whose key is a JSON text deleted another row

**Found by** an independent test of the fix in [jdbc-values.md](jdbc-values.md). With a text column `id` that holds JSON texts, the key `{"id": 1}` deleted the row `1`, and `{"id": 1, "region": "eu"}` was rejected. 0.4.0 deleted both right rows.

**Cause.** Each object that named the key's column was read by its fields.

**Fix.** For a text or `jsonb` column, the server first looks for a row with the whole key, and uses the fields only if there is none. It compares in the base type, since the whole key may exceed the column's length or violate its domain. An object with a field that has no column is always taken whole.
No rule on the key alone would do: `{"sku": "A-1"}` must delete the row `A-1` in one table, and the row with that text in another.

**Cost.** One more index lookup for such a tombstone, and one more subquery in each transaction's description of the table.

**Test.** `JdbcSinkIT.deletesTheRowThatHasAWholeJsonKey`.

**Limit.** In a table that mixes both kinds of key, a tombstone for the absent row `{"id": 1}` deletes the row `1`. Nothing tells it from a tombstone for that row.
