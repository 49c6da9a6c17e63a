# Computed fields and inexact keys passed the start

- **Found by** a review of the documented limits, and shown by an independent test of the operators.
- **Symptom.** Five records were counted as `1 1 1 1 1` in a transient `++count`, as `0 0 0 0 0` through a view of a local variable, and as `1 1 1 2 2` under a key whose `equals` ignores case.
- **Cause.** `DerivedFieldCheck` matches adjacent instructions, and took every method that reads a field before it writes it for a cache. It looked for hash codes only in an `int`. `KeyCodecCheck` varied a string only by appending a digit.
- **Fix.** `FieldFlowCheck` follows values through locals, helpers and lambdas. See [the decision](../../decisions/checks-of-computed-fields.md). `KeyCodecCheck` also varies case, spaces, accents, scale, offsets, a map's entries and the order of fields.
- **A trap.** A restart with `--jar` validated the stored first version again, so each new refusal would have stopped an upgraded cluster. It now only compares the options.
- **Test.** `FieldFlowCheckTest`, `KeyCodecCheckTest`, `TestDriverTest` and `CreatedStatesTest`.
- **Cost.** A few correct classes are refused, such as one with a transient counter for debugging. Deriving a codec reads more bytecode.
