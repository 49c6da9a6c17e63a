# A tombstone whose key is a JSON text deleted another row

**Found by** an independent test of the fix in [jdbc-values.md](jdbc-values.md). With a text column `id` that holds JSON texts, the key `{"id": 1}` deleted the row `1`, and `{"id": 1, "region": "eu"}` was rejected. 0.4.0 deleted both right rows.

**Cause.** Each object that named the key's column was read by its fields.

**Fix.** For a text or `jsonb` column, the server first looks for a row with the whole key, and uses the fields only if there is none. It compares in the base type, since the whole key may exceed the column's length or violate its domain. An object with a field that has no column is always taken whole.
No rule on the key alone would do: `{"sku": "A-1"}` must delete the row `A-1` in one table, and the row with that text in another.

**Cost.** One more index lookup for such a tombstone, and one more subquery in each transaction's description of the table.

**Test.** `JdbcSinkIT.deletesTheRowThatHasAWholeJsonKey`.

## A tombstone for an absent row

In a table that mixes both kinds of key, a tombstone for the absent row `{"id": 1}`, such as a repeated one, still deleted the row `1`.

**Fix.** Such a deletion is rejected as ambiguous if the table has a JSON text as a key, or if the sink has ever deleted one. The former is a look at the key's two neighbors in the index, and the latter a row in `ebb_sink_offsets`.

| Rejected | Reason |
| --- | --- |
| Search the table for a JSON text | A pattern needs a scan under most collations, for each tombstone of a table that has none. |
| Only the neighbors | The repeat of the tombstone that has deleted the last JSON text passes. |
| Learn the form of the keys from the upserts | They may have no key, or another form than the tombstones. |
| Ignore the tombstone | It is silently wrong if the record was for the row `1`. |

**Cost.** Three more index lookups when a tombstone's fields delete a row with a text key.

**Test.** `JdbcSinkIT.rejectsATombstoneThatMayBeForAnAbsentJsonKey`.

A table that has never had a JSON text as a key shows no second meaning, so the fields count there.
