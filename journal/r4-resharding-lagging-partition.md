# R4: resharding made a backlog's records late

**Found by** an independent test of reported incidents. 55 of 70 ordered records of a lagging partition were late after `restore --shards`.

**Cause.** Each new partition took the latest old clock. So did the stages that only pass a watermark on.

**Fix.** A new partition's clock starts at the earliest old one. Until its first record it reports the clock of the old partitions that it stands for, and while idle the latest (`InheritedTime`). Only stages that use event time keep the latest watermark.
The earliest clock for all would let a new partition without records hold every window until its idle timeout.
Keyed records of a lagging and a current partition that come to share a partition still share one clock.

**Test.** `ReshardingTimeTest`.

**Cost.** Version 2 of the `event-time/` table, which reads both earlier forms.
