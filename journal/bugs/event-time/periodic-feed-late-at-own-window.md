# Open: a periodic feed is late at its own window, if a later stage also reads a live topic

**Found by** an independent test of event time, without a fault. A topic uploaded its last 10 s every 10 s, with an idle timeout of 3 s. Its counts were the versions of a temporal join with a live topic.
The window counted 384 of 1,104 records, and 768 became dead letters. Release 0.4.0 counted all. It is a regression of [the fix for idle stages](idle-stage-is-passed.md), at feature level 5.

**Cause.** The idle window takes the live topic's watermark as its own (`EventTimePaths.findFollowedEdges`, `WatermarkMerger.selectLinks`), and so rejects its own topic's next upload.

**Proposed fix.** Let the followed time only fire windows, and judge lateness by the stage's own inputs. Alternatively, follow no topic if the stage has a reader without that topic, or the reader accepts late inputs.

**Workaround.** Give the feed an idle timeout above its period. The join then waits for each upload.

**Test.** `StageSequenceTest.countsPeriodicUploadsWhoseResultsAreJoinedWithLiveTopic` is expected to fail. The same inputs pass by the rules of 0.4.0.
