# U2: some keys had empty state after the upgrade from 0.1.0

- **Found by** an independent test of backups and upgrades.
- **Symptom.** A JSON key with a `Timestamp`, or a `Long` declared as `Object`, started at 0. So did keys with unpaired surrogates, null `Optional`s and some `JsonNode` numbers.
- **Cause.** The second release made codecs exact, which gave those keys other bytes in the store.
- **Fix.** A task is marked once it opens a checkpoint of 0.1.0 or replays one of its blocks, and its later checkpoints keep the mark. There, `LegacyKeyCodec` also computes the old encoding. If that differs,
  a key uses it as long as it has state there and none under the exact one. The same holds for map keys and blob names. New keys are exact. Keys that 0.1.0 could not tell apart, such as 7 and 7L, go on sharing
  the state that is under their common encoding. In a task with blobs, which cannot be listed by key, a key without state takes the old encoding. A restore with another shard count is refused if a key's old encoding has lost what determines its shard.
- **Rejected.** Converting the store: the old bytes do not say whether 7 was a `Long`. Keeping the old encoding for all keys: new keys would merge.
- **Remains.** A task that the second release has checkpointed has no mark, so state that this release hid stays hidden: 7L cannot be told from 7 there, its timers have fired, and the key may have newer state.
  A key that holds a parsed time with an offset is another key than the UTC time that 0.1.0 parsed.
- **Test.** `LegacyKeysTest`, `Version4ManifestTest`, `ExactValuesIT`.
- **Cost.** In marked tasks, a scan of each string key, a second encoding of each JSON key, and a few reads per batch for a key whose encodings differ; not measured. Snapshots of marked tasks have one more schema entry.
