# JSON state lost what annotations leave out of messages

- **Found by** an independent test of the API.
- **Symptom.** In state, `@JsonInclude(NON_EMPTY)` turned an empty list into null, and `@JsonFormat` dropped milliseconds and offsets. A number with the string shape could not be read back.
- **Cause.** The stored form followed the annotations, and rejected numbers in strings.
- **Fix.** `PresentationRules` omits only nulls, writes a formatted time in a marked exact form, and reads both forms.
- **Remains.** Keys keep the annotated form, since their bytes must not change. A message's number in a string is still rejected.
- **Test.** `AnnotationsTest`.
- **Cost.** A second mapper for a format that encodes keys.
- **Regression.** An independent test of this fix found that a `@JsonCreator` or a class's own deserializer could not read the exact form, and that `NON_DEFAULT` turned a null into the field's initializer.
  Only properties that Jackson binds itself now get that form (`BoundProperties`), and a class keeps its rule for nulls.
- **Subtypes and own parsers.** Their times went on losing what the pattern omits. `BoundProperties` now follows unions and declared subtypes. Any other time keeps its pattern, and the value is read back
  when it is written. If a time has changed, `PatternedTimes` appends the exact ones by their paths, and `TimePatches` sets them after parsing. For sets, see `json-times-in-collections.md`.
  Rejecting every lossy value would have stopped programs that ran on both releases. Test: `PatternedTimesTest`. Cost: such a value is written three times and read once, or four times and twice with a patch.
  A review found that `ebb dead-letters` showed a patched value as text with NUL bytes. It now shows the JSON without the patch (`JsonRendererTest`).
