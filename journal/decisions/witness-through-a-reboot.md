# A coordinator's witness outlasts an orderly reboot

**Problem.** With one of three coordinators down, a reboot or a new pod of another ended the quorum until both were back, since [the witness](coordinator-restart-and-membership.md) is in tmpfs.
A review of the known bugs asked for a fix or a proof.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Mark the disk at a clean stop | A copy of the stopped disk has the mark too, and that is the usual backup. |
| Leave the last position with a running peer | A start that reaches only the other peer leaves that record valid. So every start would need that one peer, which a restart does not today. |
| While one member is down, promise the other to talk to nobody else | It covers a power loss too, but the promise binds when the absent one returns and its holder fails. |
| Move the witness to the disk, with a nonce in the object store | Chosen. A conditional write lets one start use it. |

The store adds no dependency where it matters: with one coordinator restarted and one down, no leader serves without the store anyway.
The claim runs beside the probe, so a start that reaches all members needs no store. It then draws a new token, which makes the unclaimed record useless.
If the stop cannot write the nonce within 3 s, the witness stays in tmpfs.

**Cost.** Two reads and a write at each SIGTERM, a read and a write at the next start, and one small object per coordinator. It needs feature level 5.

## What no fix can reach

After a power loss, nothing was written. Take two runs in which Y hears from neither X nor Z. In the first, both are down. In the second, they elect a leader and commit,
then Z fails, and X returns with its earlier disk. X and Y see the same in both, so they must wait for Z, unless each election waits for the store.

**Tests.** `RatisRejoinTest.keepsTheQuorumThroughCleanRebootsWhileAMemberIsDown`, `trustsNoCopyOfACleanlyStoppedDisk`, and the campaigns' `restart_without_coordinator`.
`waitsForAllMembersAfterAReboot` requires the wait that remains.
