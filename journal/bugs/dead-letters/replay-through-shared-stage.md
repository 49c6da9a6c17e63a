# A replay through an added stage reached another branch twice

**Found by** an independent test of the replay's fixes. A `keyBy` failed, and a second branch processed the record. A deploy then put one filter before both branches, and the replay counted the record again in the second.

**Cause.** The [search for added stages](replay-after-added-keyed-stage.md) looked only at those direct readers of the filter that inherit its key.

**Fix.** It follows every other path from that stage. If one reaches another chain, the replay writes a new dead letter, as in the second release, which stays replayable.

**Test.** `ReplayInputsTest.keepsTheDeadLetterIfAnAddedStageFeedsAnotherKeyBy`, and its variant with a further stage. Both failed before. The case that found it has no duplicate.

**Cost.** Such a record is replayed only while its branch has no shared stage.
