# Open: a transient map that holds state is taken for a cache

**Found by** the work on [the checks of computed fields](../../decisions/checks-of-computed-fields.md). A class with a transient map and `if (!seen.containsKey(id)) seen.put(id, timeMs)` is accepted.
The map is empty after each decoding, so the class forgets its entries without an error.

**Cause.** `FieldFlowCheck.mutatesField` takes a `put` after a lookup for the filling of a cache. Both have the same bytecode, and only the author knows whether the loss matters.

**Proposed fix.** Refuse the field if the stored value depends on a parameter that the key does not depend on, as `timeMs` does. That would also refuse a cache that gets its loader as a parameter,
and still accept `seen.put(id, true)`. A complete fix needs the author to declare each cache, which breaks programs that follow the docs of 0.4.0. Neither was tried.

**Workaround.** Remove the modifier.

**Test.** `FieldFlowCheckTest.refusesStateThatHasTheCodeOfACache` is expected to fail.
