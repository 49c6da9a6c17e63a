# A node that returned at another address ended the wait for producers

**Found by** an independent test of the core. A worker's machine was lost silently, and its node id started at once at another address, like a replaced pod. A Java producer waited 30 s for the old address, and 2,980 of 13,748 records were late.

**Cause.** Any new incarnation of a failed owner shortened the waits, on the assumption that its host resets the clients' connections. Only a host with the same IP address does.

**Fix.** A node reports its host name and a hash of its IP addresses when it joins, and the coordinators mark a member whose previous incarnation had others. Such a node counts as silent, and shortens no wait.
The task cannot compare the addresses itself, since the new incarnation may have replaced the old one before the task loads. It takes effect at feature level 5.

**Cost.** After a failover whose node returns elsewhere, windows wait as if it had not returned: up to 84 s. That includes a restart of all pods at once.

**Test.** `WatermarkStallTest.shortensTheWaitOnlyIfTheOwnerReturnsAtItsAddress`.
