# Upserted sessions left stale rows

**Found by** an independent trial that followed the manual. An earlier click moved each session's start, and 50 sessions with 100 clicks became 100 rows with 150.

**Cause.** An update replaced "the sessions within it", but did not say which, and a sink can delete only by key. Early updates, late ones, a moved end and the merge of two sessions all had this effect.

**Fix.** `WindowUpdate.replacedWindows()` names the windows that have had an update and have not been replaced since. A session collects them in a state of its own until its next update.

| Rejected | Reason |
| --- | --- |
| A further `Timing` for retractions | Existing pipelines would upsert those as results. |
| A stable id for each session | A merge still has to delete one of two rows. |
| The field for all versions at once | A running version's stored layout has the schema of its handoffs. So `CodecRules` enables the field at the next deploy, which a pipeline needs anyway to read it. |

**Test.** `EventTimeModelTest.updatesWindowsWithinLateness` computes the lists from the results that a reader holds. `SessionUpsertTest` applies early and late updates to a table, and compares it with a batch calculation.
