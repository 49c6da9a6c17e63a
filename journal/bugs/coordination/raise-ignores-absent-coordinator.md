# The feature level could be raised past an absent coordinator

**Found by** an independent test of the operator's tools. A dedicated coordinator of release 0.4.0 was paused for 14 s. The raise succeeded, the node could no longer vote,
and the next failure ended the quorum.

**Cause.** The check covered running members and allocated workers. A fenced coordinator is neither.

**Fix.** The leader also checks every member of the Raft configuration before it proposes the raise, and the status lists them. The command itself is unchanged,
since coordinators of both releases apply it, and the replicated state does not say which coordinators were removed.

**Test.** `OperatorServiceTest`.
