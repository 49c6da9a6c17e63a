# Nested unwrapped records lost their fields in state

- **Found by** an independent test of the operator's tools.
- **Symptom.** With two levels of `@JsonUnwrapped` and an outer prefix, the innermost fields were 0 after each read. Both releases do the same.
- **Cause.** Jackson resolves the serializer of a final class early. It then adds the outer prefix to the property but not to that serializer, while its reader expects both prefixes.
- **Fix.** `NestedUnwrapping` also renames that serializer, in state and handoffs. Messages and keys keep Jackson's names, since consumers and stored keys have them.
  A value that an earlier release has stored reads as it did there.
- **Test.** `StoredFormTest.keepsRecordsWithSeveralLevelsOfUnwrapping` failed before.
- **Cost.** None.
