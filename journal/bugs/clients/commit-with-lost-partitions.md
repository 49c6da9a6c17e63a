# A KIP-848 consumer never committed again after a rebalance

**Found by** a check of the code against Kafka's source.

**Symptom.** Many applications commit a map of all offsets that they have seen. After a rebalance it has lost partitions, and each commit failed with `STALE_MEMBER_EPOCH`.

**Cause.** A member's epoch is constant, so the partitions' owners fence late commits. One foreign partition refused the whole commit, whereas Kafka accepts any partition.

**Fix.** The member's own offsets are stored. The commit succeeds if the group has reached the others, as it has after a commit at the revocation.

**Rejected.** Storing them, as Kafka does, lets a late commit move the new owner back. Acknowledging all would confirm an offset that was never stored.

**Test.** `IncrementalMembershipTest.storesOnlyTheOwnPartitionsOfACommit`.
