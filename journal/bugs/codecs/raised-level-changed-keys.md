# A raise of the feature level changed keys, and refused stored values

- **Found by** an independent test of the codecs' fixes, in an upgrade from 0.4.0.
- **Symptom.** After `ebb feature-level 5`, a key that was computed from a record's `TreeMap`, or from its encoding, no longer found its state. Values that the level's new checks refuse became dead letters.
- **Cause.** The fixes of the codecs depended on the cluster's level, so they changed a running version without a deploy's checks.
- **Fix.** A `Layout` has `CodecRules`, which are bound wherever the version's code runs. A version that was deployed below level 5 writes and refuses what 0.4.0 did. The fixes of decoding still follow the level.
  A deploy at level 5 selects the latest rules. If the earlier version stored or handed off a record's map, the maps stay sorted: both versions decode the same sorted
  bytes in a deploy's comparison of keys, so that cannot detect a key that depends on the decoded order.
- **Not chosen.** Writing a key's text within `KeyEncoding` would itself change the shards of 0.4.0's keys whose text is the encoding of a plain class.
- **Limit.** A thread that the pipeline starts, such as that of an asynchronous callback, follows the level.
- **Test.** `CodecRulesDeployTest`.
- **Cost.** One more scoped value for each step of an earlier version, and one lookup of it for each ordered map. Not measured.
