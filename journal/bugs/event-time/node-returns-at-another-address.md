# A node that returned at another address ended the wait for producers

**Found by** an independent test of the core. A worker's machine was lost silently, and its node id started at once at another address, like a replaced pod. A Java producer waited 30 s for the old address, and 2,980 of 13,748 records were late.

**Cause.** Any new incarnation of a failed owner shortened the waits, on the assumption that its host resets the clients' connections. Only a host with the same IP address does.
Fixing that left 2,661 records late, for a second cause: the planner moved partitions to the new node, and the client kept using its dead connection for that node id. A migration waited 12 s at most.

**Fix.** A node reports its host name and a hash of its IP addresses when it joins, and the coordinators mark a member whose previous incarnation had others. Such a node counts as silent, and shortens no wait.
A task that migrates to it in its first minute waits 72 s for active producers. It renews that for 2 s, since the batches that the previous owner forwards look like their return.
The task cannot compare the addresses itself, since the new incarnation may have replaced the old one before the task loads. It takes effect at feature level 5.

**Cost.** After a failover whose node returns elsewhere, windows wait as if it had not returned: up to 84 s. That includes a restart of all pods at once.
A producer that finishes around such a migration delays windows by 72 s.

**Test.** `WatermarkStallTest.shortensTheWaitOnlyIfTheOwnerReturnsAtItsAddress`, `ForwarderStallTest.waitsForADirectProducerAfterAMigrationToANodeWithANewAddress`.
