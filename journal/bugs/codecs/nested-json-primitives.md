# A nested JSON primitive changed its type without a flag

- **Found by** `TypeChangesIT`, which runs each documented change with each codec, use and depth.
- **Symptom.** A nested `int` became a `boolean`, and the deploy passed. Stored values gave dead letters, and map keys were not found.
- **Cause.** `OutlineBuilder` described a primitive as a value of unknown form, since it is in no package of the JDK.
- **Fix.** It names primitives.
- **Test.** `TypeChangesIT`.
- **Cost.** None.
