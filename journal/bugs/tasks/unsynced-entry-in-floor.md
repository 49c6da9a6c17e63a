# An entry that no disk had could block all elections

**Found by** a review of the fix for [full disks](../coordination/full-disks-during-election.md), and shown with three Ratis servers in one process. It was not tried on separate processes.

**Cause.** A coordinator answered a survey with its last entry in memory. If the disks hung and the coordinators restarted one by one, each passed that entry on in its floor, although no log had it any more.

**Fix.** The answer names the last synced entry. A leader answers once it has synced what it had at the query, since it may still commit that with the asker's earlier acknowledgement.

Withholding every answer until the sync was rejected: a follower with a hung disk would keep another from restarting.

**Test.** `UnsyncedEntryTest`, which failed before.

**Cost.** A leader's answer can take 200 ms longer, or until it gives way if its disk hangs.
