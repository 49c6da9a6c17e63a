# An orderly reboot ended the quorum while another coordinator was down

**Found by** a review of the documented limits.

**Cause.** Only a file in tmpfs showed that a coordinator's disk is current, and a reboot or a new pod has none.

**Fix.** On SIGTERM, `CleanStop` moves that witness to the disk, and a nonce in the object store lets one start use it. [The decision](../../decisions/witness-through-a-reboot.md) has the options, the cost, and why a power loss still needs all three.

**Test.** `RatisRejoinTest.keepsTheQuorumThroughCleanRebootsWhileAMemberIsDown`.
