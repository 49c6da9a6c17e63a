# Open: when a topic turns idle, its join stalls for the other topic's idle timeout

**Found by** an independent test of event time. The windows of a topic with an idle timeout of 3 s were joined with an active topic, which had a timeout of 50 s and a watermark that was 8 s behind.
The first topic stopped at second 55. At second 100, the last joined record was that of second 53.7, and on release 0.4.0 that of second 92.0. No result was wrong.
It is a regression of [the fix for idle stages](idle-stage-is-passed.md).

**Cause.** While the followed topic is behind, `WatermarkMerger.selectLinks` selects only the window's own links, so the window is stored as idle. When that topic passes it, `MergedWatermark.mergeRanges`
takes the switch for a resumption, and starts a hold of the followed link's timeout. The join may not pass the window.

**Proposed fix.** Start no hold for a followed link that was not idle itself. `mustHoldFor` covers a real resumption, and must then run for the unselected links too.

**Test.** `StageSequenceTest.keepsJoiningLaggingTopicWhenTheOtherTurnsIdle` is expected to fail. The same inputs pass by the rules of 0.4.0.
