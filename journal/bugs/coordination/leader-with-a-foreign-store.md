# One coordinator with another cluster's store stopped all three

**Found by** an independent test of the coordinators. It started and was ready. Once it was elected, nobody served, and the status suggested `ebb recover`.

**Cause.** Only workers checked their store. A leader that could not verify its metadata kept Raft's leadership.

**Fix.** A coordinator checks its store after its start, on a thread of its own, and exits if the store is another cluster's.
A leader whose store is foreign, absent or unreachable, and which cannot serve without it, hands over to the next id after 5 s (`StoreHandover`).
That wait doubles each time: the history keeps 1,000 terms, and a long outage of the store must not push out the term that a witness names.
A leader that has really lost metadata stays, since `ebb recover` needs it.

**Sibling.** The handover at a shutdown chose any coordinator that was not fenced, also one whose Raft log had failed. It now chooses one that stores the latest entry.

**Cost.** One read of the metadata object per start.

**Tests.** `MetadataLossTest.handsOverUntilALeaderHasTheClustersStore`, and `CoordinatorChangesTest.handsOverToACoordinatorWhoseRaftLogWorks`.
