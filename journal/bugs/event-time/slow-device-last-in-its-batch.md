# One slow device stopped all windows

**Found by** an independent test of the [limit for fast clocks](fast-clock-in-backlog.md), before its release. A gateway used each device's time as its record's timestamp, and sent a device that was an hour behind last. No window closed.

**Cause.** A batch's event times count only up to its send time, which was the timestamp of its last record.

**Fix.** From level 5 on it is the latest timestamp, as for a source's batch.

**Test.** `FastClocksTest.takesNoSendTimeFromASlowDeviceThatIsLastInItsBatch`.
