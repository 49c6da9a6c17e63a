# A replay reset a record whose class had been a map, polymorphic or nested

- **Found by** an independent test of recent fixes.
- **Symptom.** After a deploy replaced such a JSON class, the replay of a dead letter wrote 0 instead of 1000.
- **Cause.** [The replay's check](replay-renamed-field.md) assumed that a removed subtype or a changed type throws. A plain class reads any JSON object.
- **Fix.** `OutlineComparison` reports these as replacements, and also a nested object that keeps none of its fields. A deploy refuses a plain class that matches none of the earlier subtypes.
- **Limits.** Headers of the second release show no nested fields. One that has no fields at all is rejected if the new class has some.
- **Test.** `ReplayConversionTest`, `FormatReplacementIT`.
- **Cost.** A replay from a map into a class with the same names also gives a new dead letter.
