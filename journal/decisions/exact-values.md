# Values that change on their way

## Problem

A default value was one object for all keys, so modifying it changed other keys' results. Keys that differed in an unpaired
surrogate shared their state. JSON moved times to UTC and rounded long decimals.

To find the rest of this kind, about 70 values of JDK types went through `ebb-json`, each by itself and in a field declared as `Object`.

| Also lost | Now |
| --- | --- |
| The zone of a `ZonedDateTime` | Written after the offset |
| The class of an untyped `Long`, `Float`, `byte[]`, time, enum, set, record or map key | A tag, in the stored form only, and only where JSON would read another class |
| Fractions in `Timestamp` and `Time`, and a `Calendar`'s zone | A marked string in the stored form |
| One of the map keys `1.0` and `1.00`, which Jackson's sorting merges | Sorted by scale too |
| Names with an unpaired surrogate and numbers of over 1,000 digits, which Jackson writes and then refuses | Read from the stored form |
| Null in a `ValueState`, which became the default | Kept |
| The order of a parsed map, when the log held parsed records and a replay decoded them | Such blocks are logged as they came |
| A null or untyped `Optional`, and the width of a number in a `JsonNode` | A marker or a tag in the stored form |
| The class of a subclass without `@JsonTypeInfo` | Rejected in the stored form, unless a round trip restores it |
| The same with `@JsonValue` or a custom serializer, which Jackson's serializer modifiers do not all see | Rejected likewise |
| A null or untyped `AtomicReference` | Like an `Optional` |
| The fields that a subclass of the format's own type adds | Written |
| An unpaired surrogate in a message's text, key or header, which became `?` | Rejected |

## Options

- **Copying a default through its codec** is one line. It turns a `new ArrayList<>()` into an unmodifiable list, breaks
  `value == NONE`, and fails for a default that the codec rejects. So known classes are copied part by part.
- **`USE_BIG_DECIMAL_FOR_FLOATS`** would break every cast to `Double`. Only a decimal that a double would change becomes a `BigDecimal`.
- **Jackson's default typing** wraps every list and map, which changes the bytes of stored keys, and cannot read earlier state.
- **Wrong guess: Jackson's parser for characters accepts an escaped unpaired surrogate in a name.** It accepts only an unescaped one.
- **Writing `?` for an unpaired surrogate in a text message** spares a `substring` that splits a pair, but changes data silently. Only the
  text form that selects a key's shard keeps `?`, so keys keep their shards.
- **A tag for every subclass** would store values that cannot be read, such as anonymous classes. Rejecting every subclass would break
  creators that select the class. The round trip's result is not cached, since a replay must make the same decision for each value.

Logs of 0.1.0 hold checksums of the lossy results, so their replay runs inside `LegacyReplay`, which restores the earlier behavior.
