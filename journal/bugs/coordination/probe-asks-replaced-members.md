# A coordinator never voted again once both others were replaced

**Found by** an independent test of the coordinators. One was down while the others were replaced. With the right `--coordinators` it joined, but waited for answers from the two removed nodes, and the next failure ended the quorum.

**Cause.** The probe asked only the members in the node's own Raft log.

**Fix.** It also asks the configured and the announced coordinators. Their answers count once a more current log names them.

**Sibling, found by reading.** A disk from when its node was the only coordinator needs no answer at all, and Ratis elects a sole member without a message that the floor could refuse.
Such a member now leads only after its probe, waits for the other configured nodes, and discards its log if they have a later one. If its list names only itself, it refuses the real leader's entries,
whose terms and indexes could match its own with another content. My first check for that counted the members, and so also refused to add a second coordinator to a sole one.

**Cost.** Without a leader, a start that the witness does not confirm waits up to 5 s for configured nodes that are no members.

**Tests.** `RatisMembershipTest.votesAgainAfterBothOtherMembersWereReplaced` and `catchesUpWithADiskFromWhenItWasTheOnlyMember`.
