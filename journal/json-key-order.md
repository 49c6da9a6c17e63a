# Equal JSON keys were different keys

- **Found by** reading, during the fix of S9.
- **Symptom.** Keys with equal sets or maps that were filled in different orders had separate state. A key with `Set.of` lost its state at each restart of an earlier release.
- **Cause.** A key was written in its containers' order of iteration.
- **Fix.** `ContainerOrder` sorts every set and map in a key. The first block of each task scans its keys, map keys, blob names and table keys, and `KeyVariants` indexes the stored encodings by a hash that
  ignores order. `LegacyKeyCodec` uses such an encoding as long as it has state.
- **Rejected.** Trying the likely orders: `Set.of` has a random one. Rewriting the keys: the halves of a split key cannot be merged, so one would lose its timers.
- **Remains.** A key that an earlier release has already split stays split until one half is empty. Where a decoded set does not keep its stored order, as in a `Set<Object>`, one half hides the other and its timers.
- **Test.** `ContainerOrderTest`, `StoredKeysTest`. A cluster that ran 0.1.0, the second release and this one continued its counts under reversed sets.
- **Cost.** One scan per table of a task whose keys have a custom codec, or JSON with more than plain fields. A task with a non-empty index encodes each such key several times, and reads the index. Not measured.

**Regression.** An independent test killed 312eaa11 before its first checkpoint, and the keys lost their state: the scan listed the tables before the replay opened them.
It lists them again when it starts. `StoredKeysTest.findsStateThatReplayHasJustCreated` fails without that.
