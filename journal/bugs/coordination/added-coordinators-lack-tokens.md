# Added coordinators could not confirm each other's restart

**Found by** an independent test of the coordinators. A cluster grew from one to three. With the first down, the second's process restarted with its disk and its witness, and there was no leader.

**Cause.** Tokens were exchanged only in the probe at a start, which asks the members of that moment and stops at a majority. The third never learned the second's token.

**Fix.** `PeerMonitor` queries every member twice a second, and at once after a change, and records each voter's token. It uses the probe's messages, so it works beside 0.4.0.
A late answer of an ended process could have replaced its successor's token, so an answer counts only if the stored token is still that of the query's time.

**Cost.** One connection and two small queries per second between any two coordinators.

**Test.** `RatisMembershipTest.confirmsTheRestartOfOneAddedMemberByAnother`.
