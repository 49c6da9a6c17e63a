# A default value of a plain class was never identical to itself

- **Found by** reading.
- **Symptom.** `state.get() == NONE` held in 0.1.0, and not in the second release.
- **Cause.** `DefaultValues` copied each value of an unknown class through its codec.
- **Fix.** It shares an object whose fields are all final and immutable. Any other is still copied, since keys would share its changes.
- **Test.** `DefaultValuesTest`.
- **Cost.** None.
