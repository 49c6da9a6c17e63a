# Some keys had empty state after the upgrade from 0.1.0

- **Found by** an independent test of backups and upgrades.
- **Symptom.** A JSON key with a `Timestamp`, or a `Long` declared as `Object`, started at 0. So did keys with unpaired surrogates, null `Optional`s and some `JsonNode` numbers.
- **Cause.** The second release made codecs exact, which gave those keys other bytes in the store.
- **Fix.** A task is marked once it opens a checkpoint of 0.1.0 or replays one of its blocks, and its later checkpoints keep the mark. There, `LegacyKeyCodec` also computes the old encoding. If that differs,
  a key uses it as long as it has state there and none under the exact one. The same holds for map keys and blob names. New keys are exact. Keys that 0.1.0 could not tell apart, such as 7 and 7L, go on sharing
  the state that is under their common encoding. In a task with blobs, which cannot be listed by key, a key without state takes the old encoding. A restore with another shard count is refused if a key's old encoding has lost what determines its shard.
- **Rejected.** Converting the store: the old bytes do not say whether 7 was a `Long`. Keeping the old encoding for all keys: new keys would merge.
- **After the second release.** Its checkpoints lack the mark. An old encoding that no exact key has, such as a `Timestamp`'s, is found in any task. For an ambiguous one, the task must show its origin:
  in a source's chain, only 0.1.0 opened the table of rows before that of the sources. A key with state from both releases has the newer one, and the older one once that is empty.
- **Times with an offset.** 0.1.0 parsed them as UTC, so the key's form in UTC is looked up too. If that belongs to another task, or the key is derived from the time, `LegacyTimeCheck` stops the task before the record,
  and names the stage and the deploy that continues. Refusing the start was rejected: the stored keys do not show whether any input has an offset, so it would refuse pipelines that are right.
  The check needs the time in the JSON of the record or the key, and ends with the first deploy.
- **Remains.** In a later chain, a checkpoint of the second release does not show whether 7 was 0.1.0's 7L or its own 7. Guessing would merge the keys of clusters that never ran 0.1.0.
  Both releases also write the same layout for a first version, and a source's task could pass its origin on only through a new logged input. A refusal would hit every cluster of the second release.
  Such a key has the state that it had in that release. State that it has hidden under a time in another task also stays hidden.
- **Test.** `LegacyKeysTest`, `StoredKeysTest`, `ExactValuesIT`.
- **Cost.** In marked tasks, a scan of each string key, a second encoding of each JSON key, and a few reads per batch for a key whose encodings differ; not measured. Snapshots of marked tasks have one more schema entry.

**A second attempt at what remains.** A `Timestamp` key with state of both releases now [stops its task](json-key-order.md). For the ambiguous keys, the two releases' tables, schema histories and
the format versions of the cluster's description and deployments were compared again, and show no origin. A later chain in which 0.1.0 stored 7L thus looks like one in which the second release stored 7, and the two need opposite answers.
Applying `LegacyTimeCheck` after the second release was rejected too: it cannot see whether the other task has state, so it would stop intact clusters.
