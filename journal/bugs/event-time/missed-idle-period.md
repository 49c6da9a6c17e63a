# A reader that missed an idle period made a burst late

**Found by** reading. `WatermarkOrderTest.waitsForRestOfBurstAfterIdlePeriod` reproduces it.

**Cause.** A stage waits for the other partitions when it sees the first resume after all were idle. A task that is down gets only the latest summary, so it saw two active ones.

**Fix.** A summary says since when its active senders have been active. If that is later than the previous summary, and than the time at which the last idle sender turned idle, the wait starts.

**A wrong guess.** The first test passed on the old code: its burst had a record for the paused reader, so the sender could not publish its resumption before that reader had seen it idle.
