# A periodic feed was late at its own window, if a later stage also read a live topic

**Found by** an independent test of event time, without a fault. A topic uploaded its last 10 s every 10 s, with an idle timeout of 3 s. Its counts were the versions of a temporal join with a live topic.
The window counted 384 of 1,104 records, and 768 became dead letters. Release 0.4.0 counted all. It was a regression of [the fix for idle stages](idle-stage-is-passed.md), at feature level 5.

**Cause.** The idle window took the live topic's watermark as its own, and so rejected its own topic's next upload.

**Fix.** The [followed time](../../decisions/following-idle-stages.md#the-followed-time-is-no-watermark) is apart from the watermark, and only lets the other topics pass. Each partition measures the age of its recent records.
A stage whose topic was behind fires nothing for the followed time. One whose topic was current fires its pending timers, and its watermark stops at the last of them.
An age is unknown until a batch arrives at feature level 5, and then nothing fires either, so the raise closes no window of a periodic feed.

**Test.** `StageSequenceTest.countsPeriodicUploadsWhoseResultsAreJoinedWithLiveTopic`, with uploads that end within windows, a second window, and a raise between two uploads. `countsBacklogOfCurrentTopicBeyondItsOpenWindow` and `FollowedWatermarkTest` cover the rest.
On real processes, such a feed kept exact counts through a rolling upgrade from 0.4.0, the raise and a restart.

**Cost.** A range of watermarks has two more numbers. A reader passes an idle stage one confirmation later per delaying stage. A batch's earliest time is computed, which was not timed.

## What is left

A current topic falls silent for longer than its idle timeout, and then delivers a backlog. Until then it looks like one that has paused, for which the open window must close before the join passes it.
The backlog's records of that window are late, also for the window's other readers. `countsBacklogOfCurrentTopicWithinItsOpenWindow` is expected to fail.

Only two results per window would serve both cases: an early one for the join, and the final one for the other readers. A function with timers cannot be run twice, and a path can branch anywhere after the window, so that was not built.
