# Resolving a writer's Avro schema

**Problem.** Avro's reader [gave values another meaning](../bugs/avro/misread-writer-schemas.md). The options were compared by reading, and only the last was built.

| Option | Verdict |
| --- | --- |
| Compare both schemas once, and refuse the id | It refuses values that lack the mismatched optional field, which 0.4.0 read correctly. It cannot see a rounded number, and does not repair aliases. |
| Check each value before Avro reads it | A second pass, which must predict the branch that Avro selects. |
| Decode with the writer's schema, and convert as a deploy does | One comparison, but three copies of each value. `ebb-avro` also runs in producers and on the previous release's workers, which lack or differ in that code. |
| Build a tree of readers on Avro's decoder | Chosen. A mismatch is a leaf that throws. Avro still skips fields and converts logical types. |

**Topics and deploys** thus have two walks over schemas. They share the name of a logical type, the defaults and the creation of strings, and `SchemaPairsTest` holds them to the same results. They differ on purpose in these cases:

- A topic's plain `long` is read as a time, and the reverse, since schemas often gain a logical type after their first records. A deploy refuses that, as it does bytes for a string and an enum's default: its author can still choose.
- A deploy takes a record with another name and the same fields for a renamed class. In a topic it is another producer's type.

**Other units are refused, not converted,** although microseconds are sometimes whole milliseconds. A conversion that works for one record in a thousand would hide the mismatch from a test with round times.

**The writer's aliases count too,** unlike in Avro's specification. Otherwise a producer's rename would silently give the field its default.
