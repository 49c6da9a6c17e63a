# A time's patch stored ignored fields, and left cached hash codes stale

- **Found by** an independent test of [the patches for times in sets](json-times-in-collections.md). Both were regressions, in no release.
- **Symptoms.** With `@JsonIgnore long loadTimeMs = System.currentTimeMillis()` in a set's element, a replay gave other outputs and the tasks stopped. With a cached hash code, `contains` was false for an equal element after each decode.
- **Causes.** A patch identified an element by all its fields, and sets were sorted by all fields too. A patch set a field by reflection after the set had hashed the object.
- **Fix.** A patch stores only the fields that the mapper writes (`SerializedFields`), and numbers the elements that agree in those. In a sort, other fields only break ties.
  `HashCaches` resets an unserialized field that holds the object's hash code. If the object does not compute it again, it is not patched.
- **Failed attempt.** Matching originals by their serialized fields alone swapped the times of elements that differ only in a computed property.
- **Remains.** Precomputed hash codes and other derived values were [fixed later](json-derived-fields.md).
  A field without `@JsonIgnore` or `transient` counts as serialized if its class has a custom serializer, or a getter of its type that has no field of that name.
- **Test.** `PatternedTimesTest`: three cases failed without the fix. Both pipelines recovered from a kill of all nodes, with whole times and a working `contains`.
- **Cost.** One introspection per class, and more traversals of a patched set. Not measured.
