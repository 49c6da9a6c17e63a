# A rollback was refused as a move across a handoff

- **Found by** an independent test of recent fixes.
- **Symptom.** Version 2 added a stateless stage between a `combine` and the second `keyBy`, and later stopped loading. No flag accepted the first jar.
- **Cause.** Without the earlier graph, [`RecordPaths`](branch-moved-across-handoff.md) put each stage without a key before the first handoff.
- **Fix.** If a link's stage has a key in only one version, the graph that loads gives the other stage's side. If that stage is newer than all stages of the deployed version, as in a rollback, the link keeps its side.
- **Limits.** A deploy that removes such a stage from a version that does not load, and also moves its branch, is not detected. Replacing an input of a `union` by one across a handoff has the graph of a move, so it still takes two deploys.
- **Test.** `MovedStageTest`.
- **Cost.** None at run time.
