# A leader's failed Raft write ended its process, or left no leader

- **Found by** an independent test of [the fix for full disks](full-disks-during-election.md).
- **Symptom.** With one coordinator down, the leader's disk was full for a second. It then exited, or waited for a survey that needs the third coordinator.
- **Cause.** Ratis closes the log when a leader's append fails, though not a follower's. Each later read of a position threw: fatally in a poll or a survey's answer, and in the restart at the cost of the floor.
- **Fix.** All such reads treat a closed log as a failed one, and use its flush index with the current term. No synced entry is beyond that position,
  and a leader's last one is exactly there, so the restart needs no survey. A member whose log has failed answers no survey.
- **Rejected.** Reading the position in `notifyLogFailed`: the writer's thread would wait for the log's lock, which an append holds while the writer's queue is full.
- **Also.** A snapshot that keeps failing is logged once, and not after each entry.
- **Test.** `RatisDiskFaultTest.leaderStoresEntriesAgainAfterAFailedWrite`. On real processes with a full tmpfs, metadata committed 4 and 6 s after space was freed.
- **Cost.** None.
