# A replay applied a moved stage twice

**Found by** an independent test of the replay's fixes. A deploy moved a `map` behind a failed `keyBy` under a new name, and the replay booked 1,210 instead of 1,100.

**Cause.** With the stage that wrote the record gone, the [search for added stages](replay-after-added-keyed-stage.md) took any input.

**Fix.** A replay passes added stages only if they follow the output that the record came from. Otherwise it writes a new dead letter, as in the second release.

**Test.** `ReplayInputsTest.keepsTheDeadLetterIfAnAddedStageMayReplaceOneThatItHasPassed`, which failed before.

**Cost.** Such a record must be replayed before the stage moves.
