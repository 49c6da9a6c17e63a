# A coordinator with a damaged `raft-meta` never started again

**Found by** independent tests of the core and of the operator's tools.

**Cause.** The check before Ratis's start covered only snapshots and log segments.

**Fix.** It covers the file of the term and the vote too. The survey of the other coordinators replaces both, as after a lost disk.
At first the log was dropped too, which [could lose the metadata](full-disks-during-election.md).

**Test.** `RatisPowerLossTest.rejoinsDespiteDamagedFiles`.

**Cost.** None.
