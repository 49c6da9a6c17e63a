# A closed KIP-848 consumer kept its partitions for minutes

**Found** before 0.4.0, whose known issues list it. A consumer closed during an outage while nodes kept restarting.

**Cause.** Its last request was lost, so only its session of 45 s could end. Each worker that loaded the group started that session anew.

**Fix.** A silent member's remaining session is stored every 5 s, in the field that held the constant timeout. Earlier releases ignore that field. Only the time in which a worker serves the group counts, so a failover evicts no live member.

**Cost.** One Raft command per 5 s while a group has a silent member. A worker that serves the group for under 5 s counts nothing.

**Test.** `IncrementalMembershipTest.removesASilentMemberAlthoughTheGroupKeepsMoving`.
