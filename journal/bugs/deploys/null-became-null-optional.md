# A null was read as a null `Optional`

- **Found by** an independent test of the operator's tools.
- **Symptom.** A `String` field of a JSON format became an `Optional<String>`. Each key whose value had been null failed with a `NullPointerException`.
- **Cause.** That field's schema has two nullable layers, and the stored null was matched with the outer one.
- **Fix.** It is matched with the inner one, from feature level 5 on. The reverse change needs `--allow-loss`, as before.
- **Test.** `FieldConversionTest.readsNullAsEmptyOptional`.
- **Cost.** None.
