# Window results were all late in a sliding window with a shorter slide

**Found by** an independent test of the operators. Tumbling windows of 4 s fed sliding ones of 12 s by 2 s, as documented. All 160 results became dead letters.

**Cause.** A record is late once the first of its sliding windows has closed. That one can end before the result's own window, and only sessions and joins made the watermark trail.

**Fix.** The watermark behind a window trails whenever a next window can end within it. Windows whose ends coincide need no lag.

**Test.** `StageSequenceTest.feedsResultsIntoSlidingWindowsThatAreNoShorter`, and the simulation's ordered seeds.

**A wrong guess.** I first lagged only where each window lies within one of the next. The test of idle inputs then had dead letters without any pause, for tumbling windows that fed shorter ones.

**Cost.** The engine cannot see whether the next window uses the start or the end, so the latter also waits, by up to the first window's size. For that reason a sliding window that is longer than the next still does not trail.
