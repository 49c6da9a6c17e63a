# `remove` forgot a sink's writers, and revived its predecessor's group

**Found by** an independent test of the connectors. A cut-off worker committed after the sink had been removed and started again: 863 records for 800. In a restored cluster, retention stayed blocked after `remove`.

**Cause.** Only the group names the writers to fence, and `remove` or `DeleteGroups` deleted it. That also made the restored group of the previous cluster the sink's latest.

**Fix.** The cursors that name a writer stay, without an offset, and all groups of the sink become inactive. All coordinators must apply that alike, so it needs feature level 5. Refusing the removal was no option, since a dead writer never releases.

**Test.** `ConnectorTableTest`, `SinkPreparationTest.fencesTheWriterOfARemovedSink`.
