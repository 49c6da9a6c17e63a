# Lookups overtook the load of a table

**Found by** an independent test of reported incidents. A source filled a table from one Kafka partition, and 1,060 of 2,000 waiting lookups of the last rows found nothing.

**Cause.** The wait ended when the source's task had processed a report that it had caught up. Rows for other keys' tasks, and for the copies, were still on their way.

| Other forms, found by reading | Cause |
| --- | --- |
| A lookup just after the command has returned | Tasks report once a second, so the leader announced the load up to a second later. |
| A second start, a rewind, or a start after a restore, with a backlog | Only a source that had never caught up counted as loading. |

**Fix.**

- A copier reports its first catch-up only once the records before it are acknowledged. An acknowledgement already waits for all copies. So does the answer to a new copier's query, which covers a move or a failover.
- A preparation waits until the leader's announcement names all tasks that it has registered, if they feed a table.
- A registration stores its time, and the source is loading until it has caught up to a later one.

**Rejected.** A flush in the task when it sees the report. It would need stored state to survive a move, and the copier has the same evidence for free.

**Cost.** The command of a table's source takes up to a second longer, and each start stops the lookups for about two more.

**Test.** `KafkaSourceTest.reportsItsFirstCatchUpOnlyOnceTheRecordsAreAcknowledged`, and `TableLoadTest.lookupsWaitForTheBacklogOfAConnectorThatStartsAgain`.

**Limit.** The leader sends the announcement to all workers before the preparation's commit, and awaits no answer. A worker whose link from the leader is delayed by longer than that commit and the command's return admits lookups meanwhile.
