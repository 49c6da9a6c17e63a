# A few fast clocks made most records of a backlog late

**Found by** an independent test of the operators. One producer forwarded 200 devices, of which 20 were a minute ahead. After an overload of 20 s, 42,713 of 51,500 records were late.
Behind a Kafka source that was stopped for 40 s, two such devices made 22,071 of 30,000 late.

**Cause.** A time that was ahead counted as the task's time. In a backlog that is long after the record was sent, so the producer looked current, and nothing held the watermark.

**Fix.** A time counts only up to its batch's timestamp, which each part of a large batch now has for itself. That fails if the producer blocks, or takes its timestamps from the devices.
So a partition also remembers by how much each sender's times have been ahead, and subtracts that while the sender has a backlog (`FastClocks`).

| Rejected | Why |
| --- | --- |
| Always subtract the lead | The watermark would advance only when the fastest device reports. |
| Limit the times by the join's `SendClock` | It lags after each stall, also where all clocks are right, and every partition would keep a second set of clocks. |
| Ignore the times that are ahead | In a long backlog they no longer are. |

**Tests.** `FastClocksTest` has seven kinds of sender, each of which fails by the earlier rule. Half of the simulation's ordered seeds now have fast clocks.

**Cost.** Timestamps that are behind the event times, by up to the skew, delay windows by that much. The stored progress of a partition has a new version.

**What remains.** A backlog whose timestamps come from the devices, and whose sender was never seen while current, shows no lead. Its fast clocks count as disorder.
