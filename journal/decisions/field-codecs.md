# Fields instead of JSON in state, keys and handoffs

## Problem

A JSON format stored what Jackson sees of a class. On running clusters, private fields were reset at each read, a `WRITE_ONLY`
component was 7 through one partition and 0 through three, and keys that differed in their seconds shared state within each shard.
The patches for such cases had grown to 6,300 lines. The latest lost updates through an index, and took 4.6 s for 1.4 KB.

## Options

| Option | Result |
| --- | --- |
| Patch Jackson further | Not built. Its annotations are an open set. |
| Only records, with `Codecs.ofRecord` | Not built. It breaks documented programs with plain classes, nulls or `Object`. |
| A tree of fields | Not built. It fails the case that started this: a class that indexes its own list gets two copies of each element. JSON had hidden that, because Jackson ran the constructor. |
| **A graph of fields over a closed set of types** | Chosen. Anything else is refused by its field path. |

A round trip on one thread of a shared AMD EPYC VM, in turn, three runs each:

| Value | JSON, ns | Fields, ns | Bytes |
| --- | --- | --- | --- |
| A record of four scalars | 627; 453; 440 | 98; 74; 241 | 50 to 18 |
| A plain class with a list | 1,348; 1,344; 1,437 | 503; 503; 475 | 58 to 23 |
| An order with a list, a map, a set and a decimal | 5,202; 5,668; 6,025 | 1,793; 1,793; 2,048 | 213 to 82 |

Plain classes use reflection, and objects pass an identity map. Neither was tuned. An element is encoded once more for each hash
set around it, to sort that set, so the time is linear only at a fixed depth of nested sets.

## Decisions within it

- **A reference counts objects backwards.** A reader then needs no scope, wherever a format is nested.
- **Conversion goes through a tree (`Datum`).** The earlier transcoder copied bytes, which cannot work when a removed or reordered field holds an object's first use.
- **A key has no references and no container kinds,** since `equals` sees neither.
- **Immutable containers are never shared.** They are decoded as modifiable ones, as JSON's were, so two fields with `List.of()` would become one list.
- **A removed and an added field are a rename, whatever their types.** Comparing types let `int amount` become `long cents` with the value 0. Numbers widen exactly instead, so that fewer changes need a new field.
- **A key is probed field by field.** If two decoded samples are equal and have different bytes, the deploy names the field.

## The fixed-width prefix

Updates in place and packing by column need fields at fixed offsets. Giving `Codecs.ofRecord` those bytes would have changed every key and the
engine's own formats. So a row is a second layout of the same schema, which one bit of each value's tag selects. A `ValueState` gets it at its next
write, without a migration. Keys, handoffs and the log keep varints. A prefix over 96 bytes keeps them too, or the value could leave its key's shared entry.

| Fleet pipeline | Third release | Varints | Rows |
| --- | --- | --- | --- |
| One thread without I/O: median time ratio of 30 turns, three runs | 1 | 1.022; 1.017; 0.953 | 0.994; 0.984; 0.949 |
| Its log and frame bytes | | equal | equal |
| Three workers at 150,000 events/s, one seed: loopback bytes per position, with the preload | 393.5 | 391.2 | 391.9 |
| State, MB | 526.8 | 523.7 | 527.0 |
| Thousands of events per CPU-second | 193; 180; 186; 194; 175 | 145; 152 | 184; 166; 184; 154; 144 |
| The cluster's CPU time over the generator's | 1.90; 1.93; 1.99; 1.89; 1.89 | 2.06; 2.08 | 1.98; 1.97; 1.99; 1.99; 2.12 |

The machine was busy, and the generator's constant work took 10.1 to 12.5 CPU-seconds. The runs with varints belong to the last two rounds. By the last
row, a cluster of `fe88af28` costs about 5% more than the release, with or without rows. That commit has many other changes, and the cause was not isolated.

## Wrong guesses

- **That `transient` means a cache.** The tests of the JSON form had classes whose constructor or setter computes such a field, which became 0. A stored hash code
  and a view of another field fail as silently. No declaration shows these, so `DerivedFieldCheck` reads the bytecode. It finds the usual forms, not all.
  Its first version missed a setter that calls a helper, and a comparator that a constructor chooses. After an automatic upgrade, those gave wrong state and 79 dead letters in 100 records.
- **That a custom codec's bytes are its own concern.** One that calls a JSON format used to evolve by name. The format now writes names whenever no schema describes it.
- **That a field could be known by its Java name too.** A change of only the JSON name then kept its values, but passed a deploy that is documented as refused. The JSON name stays the identity.
- `GeneratedClassesTest` found two bugs in its first runs. A reference to a plain class's schema skipped the object's header, and an `EnumSet` in an
  `Object` field had other bytes after a round trip. It also showed that `TestDriver` reported losses for arrays within containers.
  Seed 2 found a third: a queue has an identity hash code, so a decoded `HashSet` of queues had another order in each JVM.
  Seed 6 found a fourth: within an untyped value, a generic class's `EnumSet` came back as a `TreeSet`.

## Costs

A JSON key can gain an enum constant only at the end, since it stores ordinals. A class in an untyped field cannot be renamed, and no deploy sees its changes.
Whether two objects are one is part of the bytes, so a `combine` of records that shared a modifiable object could diverge in a replay: one merged record had 15 bytes
with a shared list, and 21 with two equal ones. `combine` is the only stage in which the objects of two records meet without a codec between them.
It now merges decoded copies if the schema has a mutable part, which also keeps a merger that modifies its argument out of the other groups.
