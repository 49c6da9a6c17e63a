# An HTTP write took over 5 s during a single fault

**Found by** the fault campaign (seed 1300001): 6.2 s while a node was paused. The bound was then limited to Kafka producers. It now covers all events again.

**Causes.** A node waited the full 3 s for a silent owner, also after the failover. It could wait as long again for that worker's description of the topics. To a client, it thus looked like the paused node.
The campaign's client also chose a random node for each attempt. No server can help a client that chooses the paused node twice.

**Fix.** A write with a producer id follows a new owner at once, and is answered with 503 after 1.7 s without progress. A retry keeps the known layout as a fallback, and fetching a layout takes at most 2 s.
The campaign's client now does what the manual advises: it repeats a 503 once at the same node, and otherwise changes the node.
A review confined that to the single faults. Elsewhere it had removed two cases from the checks of duplicates: a retry at the same node after a timeout, and one at another node after the first 503.

| Highest delay, one run each | Paused leader | Isolated leader | One-way cut |
|---|---|---|---|
| Following the owner, and 503 after 2 s | 3.2 s | 6.1 s | about 5.5 s |
| With a bounded fetch of the layout | 3.2 s | 5.8 s | 4.5 s |
| Without a wait of 100 ms per partition, which the first step had added | 3.2 s | 4.8 s | 5.3 s |
| 503 after 1.7 s | 3.2 s | 4.5 s | 3.8 s |

**Cost.** The margin is small, since a client spends two attempts at a node that is cut off. A write whose commit takes over 1.7 s is answered with 503, and its retry succeeds.

**Tests.** `TopicWriterTest.followsAFailoverWhileThePreviousOwnerIsSilent`, and `fault-tests/run campaign --single-faults`.
