# A worker that clients could not reach kept its consumer groups

**Found by** an independent test of the clients. The worker owned no partition that those clients used. Three of eight groups committed nothing while the cut lasted.

**Cause.** A quarantine needs a client that keeps asking the other workers for metadata. A member that has lost only its coordinator repeats FindCoordinator instead.

**Fix.** The gateway reports those lookups as it does requests for metadata.

**Test.** `CoordinatorLookupTest.reportsRepeatedLookupsAsASignOfAnUnreachableWorker`.
