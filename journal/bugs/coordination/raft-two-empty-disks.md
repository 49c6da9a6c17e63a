# Two empty coordinators never elected the third

- **Found by** an independent test of the core, with the documented repair for lost metadata.
- **Symptom.** After two of three coordinators started with empty directories, there was no leader, although the third had every entry. With a Raft snapshot, no restart helped.
- **Cause.** Ratis does not count a vote from an empty log for a candidate that has committed entries.
- **Fix.** `GuardedTransport` removes the voter's last entry from its reply. `RaftFloor` already gives the protection that this rule is for: a restarted member votes only for a log that reaches the position of its survey.
- **Test.** `RatisRejoinTest.electsTheOnlyMemberThatHasKeptItsDisk`, and the repair on real processes.
- **Cost.** A copy of each vote reply.
