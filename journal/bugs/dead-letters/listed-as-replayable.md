# Dead letters were listed as replayable, and a replay only created others

**Found by** a review of the known issues. Five timers that had failed in the third release under a record key were listed as replayable, and none fired. So were the records of a removed stage.

**Cause.** The list showed only whether a dead letter had a header. Those timers have just their key's text. The text's function has no inverse, need not even be injective, and the key may have no state to search, so they cannot fire.

**Fix.** `ReplayTargets` tells from the current layout what a stage can take. The list shows that, and `replay` leaves the others pending, with their original errors.

A sibling: under a string key with a text of its own, such a timer fired for the text instead of the key. From level 5 on it fails. The layout does not show that case, so it is still listed as replayable.

**Test.** `UnreplayableDeadLettersTest` and `OrphanReplayTest`.

**Cost.** The list and the replay need the coordinators' leader.
