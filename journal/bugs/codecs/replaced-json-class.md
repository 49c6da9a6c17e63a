# A deploy replaced a JSON class, and reset its fields

**Found by** an independent test of deploys.

**Symptom.** A version added a map from `Order(account, amount)` to `Payment(account, cents)` before a `keyBy`. The deploy needed no flag, and
301 of 6,480 records were processed with 0 cents. A state could also change to an unrelated JSON class, or between JSON and `Format.TEXT`.

**Cause.** JSON was compared only field by field, so any class converted to any other. A pair with only one outline was not compared.

**Fix.** `OutlineComparison` compares the classes' simple names. Another class needs the same fields in a handoff or a `combine`. In a state it may
only add or only remove fields. A change between JSON, text and bytes is refused, and one from `Format.of` to JSON needs `--allow-loss`.
If a stage reaches several descriptors of one name, the flag accepts the change, as it may concern another stage's.

**Cost.** None at run time. A handoff's class and its fields can no longer change in one deploy.

**Test.** `FormatReplacementIT`. On real processes, the original deploy now exits with code 2.
