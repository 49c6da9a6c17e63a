# A transient map that holds state is taken for a cache

**Found by** the work on [the checks of computed fields](../../decisions/checks-of-computed-fields.md). A class with a transient map and `if (!seen.containsKey(id)) seen.put(id, timeMs)` is accepted.
The map is empty after each decoding, so the class forgets its entries without an error.

**Cause.** `FieldFlowCheck.mutatesField` takes a `put` after a lookup for the filling of a cache. Both have the same bytecode, and only the author knows whether the loss matters.

**Fix.** Each transient field needs [`@Discardable`](../../decisions/declared-states.md), and the guess is deleted. Refusing a stored value that depends on more than the key would have refused a cache that gets its loader as a parameter, and still accepted `seen.put(id, true)`.

**Test.** `FieldFlowCheckTest.refusesFieldThatWouldBeWrong`, with `FirstTimes`.
