# One topic's idle timeout stalled the windows of unrelated topics

**Found by** an independent test of the operators. A topic with an idle timeout of 3 s and an unused partition emitted nothing for 60 s, since another branch had one of an hour.

**Cause.** Each stage took the longest idle timeout and skew of the whole pipeline for its wait after a topic's start or resumption.

**Fix.** Each link has the timeout of its own topic, and a stage the skew of the topics that it reads (`WatermarkInputs`).

**Tests.** `StageSequenceTest.waitsForOtherPartitionsOnlyByTheTimeoutOfTheirTopic` and `waitsForRarelyWrittenInputOfJoinOnlyByItsOwnTimeout`.
