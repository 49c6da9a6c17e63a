# Recurring slow calls kept all windows open

**Found by** an independent test of recorded histories. With one call of 600 ms every 10 s and an idle timeout of 15 s, a silent partition never turned idle: 9 windows closed instead of 69.

**Cause.** The [fix for outages of input tasks](input-task-outage.md) started the idle time again after each outage of a second, and a watchdog's report made a worker count as down for 2 s.

**Fix.** No outage of another task starts the idle time again. Its first 2 s count twice instead, which covers the time that it took to notice. A worker counts as down until 500 ms after its watchdog's last report.

**Test.** `WatermarkStallTest.closesWindowsAlthoughSlowCallsRecurWithinTheIdleTimeout`, whose two cases failed before.

**Cost.** None.
