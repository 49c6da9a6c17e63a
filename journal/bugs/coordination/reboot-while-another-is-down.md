# An orderly reboot ends the quorum while another coordinator is down (open)

**Found by** a review of the documented limits.

**Cause.** Only a file in tmpfs shows that a coordinator's disk is current, and a reboot or a new pod has none.

**The attempt** moved that witness to the disk on SIGTERM, with a nonce in the object store. It could lose committed metadata, and [was reverted](../../decisions/witness-through-a-reboot.md).
