# A sink's first start failed while retention was deleting

**Found by** an independent test of the connectors. 3 of 14 starts failed with "deleted before they were copied".

**Cause.** The preparation read the oldest offsets, and only its end created the group that holds back retention.

**Fix.** A sink that is being prepared holds back all of its topic.

**Rejected.** Letting a partition that has not advanced start at its oldest record. A sink that was stopped for weeks would then skip records silently.

**Test.** `ConnectorTableTest.holdsBackRetentionWhileASinkChoosesItsFirstOffsets`.
