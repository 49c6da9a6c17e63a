# A record's linked or sorted map lost its order

- **Found by** an independent test of the operators.
- **Symptom.** `[gold, silver, bronze]` became `[gold, bronze, silver]` in state and in handoffs, so a result depended on the partitioning.
- **Cause.** `Codecs.ofRecord` sorted every `Map` component by its encoded keys.
- **Fix.** A map with an order is written in that order. The decoder always kept the stored order, so the format is the same. A custom comparator is refused, as documented, since the copy's lookups would ignore it.
  Keys, `Codecs.ofMap` and the engine's versioned formats stay sorted. For keys, `KeyCodecs` had to learn that a bare map now depends on `KeyEncoding`.
- **Not chosen.** A stored kind, as in `Codecs.ofFields`, would change the schema of every such record. The decoded map is unmodifiable, so its order is nearly all that shows.
  One difference remains: a `TreeMap` of decimals finds 1.0 under 1.00, and its copy does not.
- **Replays.** `RESORTED_RECORD_MAPS`.
- **Test.** `RecordMapsTest`, `KeyCodecCheckTest`, and `GeneratedClassesTest`, which now also runs `Codecs.ofRecord`.
  `CombineSnapshotTest` had used the lost order to tell a decoded copy from its original, and now uses a `HashMap` for that.
- **Cost.** See [the measurements](../../decisions/checks-of-computed-fields.md#cost).
