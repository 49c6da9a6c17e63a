# A DNS outage fenced healthy workers, and then hung the cluster

**Found by** an independent test of assumptions about cloud services. With 6 s without DNS and one killed worker, the leader fenced three of four healthy workers within 70 ms. Input was still blocked 48 s after DNS had returned, in 3 of 3 runs.

| Cause | Fix |
| --- | --- |
| Any probe that failed within 300 ms counted as refused. So would a lack of ports or files, a local firewall, or a failed handshake. A follower judged its leader in the same way. | `Connection.isRefused` is true only for ECONNREFUSED. The rule of 300 ms is gone. |
| The JVM kept a name for 1 s, so that a new pod's address is found. | `HostResolver` uses the last address if a lookup fails or takes over 100 ms. Other clients get the JVM's stale cache. |
| A node that rejoined opened its log's files again, and so counted as restarted. With all survivors in that state, the seal waited for the dead worker. | The replica outlives the incarnation, and names the incarnations that it has served. |

The JVM's stale cache alone is not enough for the nodes' own connections: if DNS drops packets, the thread that refreshes an entry blocks for seconds.

A rejoined replica gives the same evidence as one that has stayed: extents that have never left its memory. That differs from [the reverted witness](../storage/seal-after-process-restarts.md), which could be restored from a copy.
A node that was fenced for a hanging disk opens its files again, and counts as restarted.

**Test.** `FailoverTest.probeThatFailsWithoutARefusalFencesNobody`, `HostResolverTest`, and `SealTest.sealsWithoutAnAbsentReplicaIfTheOthersHaveOnlyRejoined`.
