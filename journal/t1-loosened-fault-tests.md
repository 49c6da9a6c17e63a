# T1: loosened fault tests

**Found by** a review of the tests' history. A second review, not by the author, checked the result.

| Loosened | Now |
| --- | --- |
| A campaign accepted any exit with code 1 or 137 once a fatal call had started, also in a drain | The process must also have logged the record timeout or an `OutOfMemoryError` after that call. A call that emits without end explains no exit. |
| Nodes were restarted until a campaign's end, and the last exits were not checked | Only an explained exit is restarted silently, and all exits are checked once more at the end. |
| The P3 checker accepts one failed batch after a timeout | Unchanged: it is the known issue of [a sequence gap](../docs/clients.md#after-a-failed-batch). Only that partition's next batch may fail, and only with "outcome unknown". |
| The simulation requires no progress without coordinators if a worker has just halted | A failover needs a quorum, so that stays. All outputs must arrive once there is one. |
| `MetadataChecker` used the decoder under test | It checks manifests without that decoder. |

**Tests.** `RecordFailuresTest`, and `CheckerTest.acceptsUnknownOutcomeOnlyForThePartitionsNextBatchAfterATimeout`.
