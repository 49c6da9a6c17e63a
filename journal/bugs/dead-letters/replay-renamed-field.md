# A dead-letter replay reset a renamed field

**Found by** an independent test of dead letters.

**Symptom.** A deploy repaired a sink, and renamed `amount` to `cents` or gave the sink another JSON class. The replay wrote 0 instead of 1000.

**Cause.** A deploy does not compare the records within a chain, and the replay applied any conversion that did not throw.

**Fix.** Unless the record's schema is in the history of its input's handoff, which the deploys have checked, the replay runs the deploy's comparisons.
A rename or another class gives a new dead letter that can be replayed. The `replay` header now holds the JSON outlines, so that the comparison knows
class names, JSON names and nested fields. Records that an event-time stage holds take the same path.

**Limits.** Headers of the second release have only top-level Java names. They are rejected if one field is removed and another added. An outline
of over 1,000 parts is stored with its top level only.

**Cost.** The header of a JSON dead letter or held record grows by its outline. The time was not measured.

**Test.** `ReplayConversionTest`. On real processes, the three original cases now give new dead letters.
