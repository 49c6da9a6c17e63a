# Reserved symbols and `java-class` strings failed each record

- **Found by** a trial of production use.
- **Symptom.** The enum symbol `new` failed at the first `keyBy`, and in `toMessage`. A string with `java-class` failed with a `ClassCastException` after a handoff, and the `Integer` keys of a map with `java-key-class` silently became strings.
- **Cause.** The codec looked up the constant's Java name, `new$`, and its reader knew only `String` and `Utf8`.
- **Fix.** Both writers drop the dollar sign. `StringClasses` creates the strings of topics and of state. Defaults go through the codec too, since Avro's `deepCopy` turns such a string into `Utf8`.
- **Test.** `GeneratedClassTest`.
