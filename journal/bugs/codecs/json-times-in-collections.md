# A patterned time in a set or a deque made its record a dead letter

- **Found by** an independent test of upgrades. It was a regression of [the patches for patterned times](json-presentation-annotations.md), and in no release.
- **Symptom.** Five of 17 states that the second release stored were rejected: a `Set`, `ArrayDeque` or `Collection` whose elements have a time with `@JsonFormat` and `@JsonDeserialize`, or a class type ID.
- **Cause.** A patch reached only the elements of lists, and a value with an unreachable time was rejected. The new tests showed a second defect: a set silently lost an element that its pattern made equal to another, unaltered one.
- **Fix.** A patch addresses an ordered collection by index, and reaches into an `AtomicReference`. For a set, it lists each original element as the content of a parsed element and the times to set in it (`ElementMatcher`).
  That restores merged elements and the stored order, and survives added and removed fields. A patch is stored only if the patched value has the same JSON content. No value is rejected.
- **Rejected.** Storing the unpatched JSON for sets: a result would depend on whether the value had been decoded. Addressing a set by index: a deploy that changes a field changes the order.
- **Remains.** A time that only a getter computes, and that the pipeline's own code parses, has no field to patch. It keeps only its pattern, as in both releases. So does a patched time in a set after a deploy renames the only field that tells two elements apart.
- **Test.** `PatternedTimesTest`: 15 cases failed without the fix. The test that expected the rejection now expects the whole time. Clusters that were upgraded from either release wrote no new dead letter, and kept the milliseconds.
- **Cost.** The patch of a set repeats its elements' content, and is larger than their JSON. Merged mutable elements need one more parse per duplicate. Not measured.

**Review.** An independent review found three defects. Each has a test in `PatternedTimesTest` that failed without its fix.

- A description held the class name of a lambda in an ignored field, so a handoff had other bytes in each process. Hidden classes are now omitted.
- A description followed every path through ignored references: a few writes of eight elements that refer to each other took 17 s. Originals are now read only along paths that their parsed copies have.
- Nested sets that differed only in their times and sizes lost times and elements, if one was matched with a larger one. A patch now removes the surplus elements.
  Removing every unmatched element was wrong: it changed the default of an ignored set.
