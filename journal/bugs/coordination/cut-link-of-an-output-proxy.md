# A cut link between an output proxy and an owner was never detected

**Found by** an independent test of the core, with 68 workers. Some partitions were unreadable for the whole cut, and the status showed no wait.

**Cause.** A node probes a peer only when its traffic stalls. Forwarded reads started no stall timer, and they were the only traffic on that link.

**Fix.** A forwarded read that has no answer after 500 ms, beyond the wait of a long poll, makes the proxy suspect the owner. The cut link then leads to a quarantine. Until then, a fetch still waits for that read.

**Cost.** One timer per forwarded read. Speed was not measured.

**Test.** `RelayedPartitionsTest.suspectsTheOwnerWhenTheLinkIsCut`.
