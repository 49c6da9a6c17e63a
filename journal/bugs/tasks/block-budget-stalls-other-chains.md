# One waiting block stalled all chains of its worker

**Found by** an independent test of [the budgets for large records](large-records-on-many-tasks.md), whose regression it was. With 4 MB of Avro records in a registry's outage, an unrelated topic acknowledged nothing until the outage ended.
One record that was split into 2,000 slow ones and a large one delayed it by 22 s.

**Cause.** The estimate always sampled a batch's last record, and multiplied it by the stride of the samples, so one large record counted 33 to 250 times. And beyond the budget no task began a block, although a holder can wait without a timeout.

**Fix.** The last record counts once. The budget restricts only the chains that hold large records, and each of them always continues one block. So the heap may hold one more block per such chain.

**Rejected.** Letting tasks begin while no holder is runnable. During an outage of the store, each would begin a large block and then wait, which is the bug that the budget fixed.

**Test.** `BlockBudgetTest.letsEachOtherChainRunOneBlockAtATime` and `HeldRecordSizesTest`.
