# A schema with two versions of one type made only dead letters

- **Found by** an independent test of the Avro format.
- **Symptom.** A schema refers to version 1 of a type, and through another reference to version 2. Each value failed with "Can't redefine".
- **Cause.** All references were parsed as one schema. A first review left that, since the registry does not say which version the writer used.
- **Fix.** The value says it. The format parses a schema for each choice of versions, and reads the value by those that it fits exactly. They must agree.
- **What remains.** Versions with the same layout and another meaning, such as two swapped fields, give a dead letter. So do two different definitions inside other types, and over 64 choices.
- **Cost.** Such a value is decoded up to twice per choice. Other schemas are not affected.
- **Test.** `SchemaRegistryTest.readsASchemaThatRefersToTwoVersionsOfOneType`.
