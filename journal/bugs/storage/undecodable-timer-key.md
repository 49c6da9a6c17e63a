# A timer with an undecodable key stopped its task

- **Found by** a test of faulty user code.
- **Symptom.** A custom codec encoded a key, but threw when the key's timer or TTL was due. The task stopped until a deploy. So did one whose key's constructor rejected a stored key.
- **Cause.** Wakeups follow each other without lengths. `UnreadableKey` took the length from the schema, which a custom codec lacks, and applied only to keys with variants or a format.
- **Fix.** It applies to every key that is not a scalar. Without a schema, `KeyLengthProbe` takes the shortest prefix under which the store has a row, an entry or a deadline.
  It stores that key, since the wakeups of deleted timers can outlive them. The key's state expires, its timers become dead letters, and the other wakeups go on.
- **Rejected.** A length in each wakeup would cost every pipeline, and would not cover stored ones. Decoding each key in `setTimer` would reject records whose TTL can work.
- **Limit.** The task still stops, and loses nothing, if the store has no entry under the wakeup's bytes. That needs a deploy that breaks the codec between two wakeups of a key, or a custom codec around a JSON set.
- **Sibling.** A restore with another shard count silently dropped the entries of every key that its format could not decode, as if a deploy had removed its constant. It now fails with the format's error,
  unless the key's type may have variants.
- **Test.** All of `UndecodableKeysTest`, and `LegacyKeysTest.refusesToReshardKeyThatItsFormatCannotDecode`, failed before. On a cluster, 90 of 100 keys fired their timers, the ten undecodable ones gave dead letters, and all values expired.
- **Cost.** A few reads per byte of such a key, and one small entry that is never deleted. One more call when a record key is encoded. Not measured.
