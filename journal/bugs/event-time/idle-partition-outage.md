# Records for an idle partition became late while its task was down

**Found by** an independent test of recorded histories. A producer resumed an idle partition while its worker was paused for 20 s, and about 145 ordered records became late.

**Cause.** Stalls only kept a partition from turning idle. A stage went on skipping one that was idle already, although its task could not report new records. After the failover,
librdkafka still waited for the paused worker.

**Fix.** Such a partition counts as not caught up, like one whose [connector is down](../../decisions/source-watermarks.md), so no stage advances past it. A stage assumes that while a task of its inputs is down
(`InputOutage`). After a failover or a restart, the partition reports it for the idle timeout, clamped to 12 to 60 s. Both follow from the logged `Stall`, so a replay agrees.

Starting the idle time again at each new owner was rejected: frequent migrations or failovers would keep all windows open.

**Tests.** `WatermarkStallTest.waitsForIdlePartitionWhoseTaskIsDown`, whose two cases failed before. Three more check that windows close during migrations, recurring failovers and a lasting outage.

**Cost.** While a partition is idle, an outage of an input's task delays windows, and a failover of the idle partition adds 12 to 60 s. An election counts as a short outage.
During an outage, a waiting task logs at least four blocks a second. A stage's stored watermarks have a new format version. Speed was not measured.

## What remains

An outage is noticed within 1.5 s. With a smaller disorder, windows can pass the first records before that (`waitsForIdlePartitionBeforeItsOutageIsDetected`, expected to fail).
A fix would have to delay every window by that time whenever a partition is idle, and was not tried.

The wait for a task that is down ends after 5 min, so that a stopped task does not keep windows open for good.
