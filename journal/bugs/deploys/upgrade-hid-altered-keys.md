# The upgrade hid the state of keys that JSON had altered

- **Found by** an independent test of the operator's tools.
- **Symptom.** After an upgrade from the third release, 20 of 20 counts restarted at 1. The key had an empty string under `@JsonInclude(NON_EMPTY)`, or a `@JsonIgnore` field and a validating constructor.
- **Cause.** The rewrite converts the key that it reads from the JSON, which no record may have. Only 64 generated keys guarded against that. None had an empty field, and a class that rejected all of them counted as safe.
- **Fix.** The rewrite records each converted key, map key and blob name in `ConvertedKeys`. A record's key is passed through its JSON. If the result differs and is recorded, and the key itself is not, it uses those entries.
  That covers the descriptors that calls create too. See [the decision](../../decisions/altered-keys.md).
  The samples remain for what the lookup cannot make exact, and 1,000 with empty fields were added. A timeout now blocks the automatic deploy, and so does feature level 4.
- **Remains.** A task that 0.4.0 has rewritten has no record of its keys, so state that it has hidden stays hidden.
  If a class rejects all samples, and reads one key as another with different JSON, those two share their state.
- **Test.** `AlteredKeysTest`, `FormUpgradeIT`.
- **Cost.** One more entry per converted key or name, which is never deleted, and a JSON round trip per record in such a task. A count under a two-field key, in memory on a busy machine, took 0.7, 1.2 and 1.1 µs per record without the lookup, and 2.6, 1.8 and 2.0 µs with it, in alternate runs.
