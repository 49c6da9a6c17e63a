# When a topic turned idle, its join stalled for the other topic's idle timeout

**Found by** an independent test of event time. The windows of a topic with an idle timeout of 3 s were joined with an active topic, which had a timeout of 50 s and a watermark that was 8 s behind.
The first topic stopped at second 55. At second 100, the last joined record was that of second 53.7, and on release 0.4.0 that of second 92.0. No result was wrong.
It was a regression of [the fix for idle stages](idle-stage-is-passed.md).

**Cause.** One merge served the window's own links and the followed ones. When the followed topic passed the idle window, that looked like a resumption, and started a hold of the followed link's timeout.

**Fix.** The [followed time](../../decisions/following-idle-stages.md#the-followed-time-is-no-watermark) has a merge of its own, without holds. The reader still holds for the other topic's partitions itself.

**Test.** `StageSequenceTest.keepsJoiningLaggingTopicWhenTheOtherTurnsIdle`, which was expected to fail.
