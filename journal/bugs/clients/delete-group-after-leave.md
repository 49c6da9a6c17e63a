# DeleteGroups failed right after the last member had left

- **Found by** an independent test with KafkaJS.
- **Symptom.** `deleteGroups` directly after `setOffsets` got `NON_EMPTY_GROUP` in 7 of 8 calls.
- **Cause.** A leave is answered before the empty generation is stored, and the deletion read the stored group meanwhile.
- **Fix.** The deletion first waits for the group's pending changes.
- **Test.** `GroupProtocolTest.deletesAGroupWhoseLastLeaveIsNotStoredYet`. On real processes, 2 of 2 immediate calls succeeded.
- **Cost.** One more metadata write, if a change is pending.
