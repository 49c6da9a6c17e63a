# A copy of every log off spot machines

**Problem.** In a stress test without zones, losing three of six workers at once took all copies of a log in two of three runs. Spot machines fail together
whatever their zone, and placement did not know them.

| Option | Verdict |
| --- | --- |
| Declare all spot machines as one zone | It needs no code, but gives up their real zones, and sends two copies of three to the few other nodes. |
| Two copies on other nodes | It also survives a preemption during the failure of one of those, and doubles their writes. |
| **One copy on another node, ranked above zones** | The loss of all spot machines counts as one failure, as that of a zone does. |

Spares follow the same rule, since a seal must reach each of them. Without a usable stable node, a writer continues on spot machines, as it does within one zone.

**The ring alone is uneven.** Coordinators have adjacent ids, so most spot workers would reach the same one first. Each now starts at another: 12 writers give 3 stable nodes 4 copies each.

**Wrong guess.** I expected the writer's rule to suffice. `PreemptionTest` then failed a stable node shortly before the preemption, and lost closed segments, whose repair
waits for 15 s while two copies are left. Two preemptible copies now count as one, and are repaired after 2 s. A preemption within that time still makes the tasks wait.

**Limit.** The stable nodes take a third of the spot workers' log writes. How many writers one of them carries was not measured.

**A slow stable node is no failed one.** `ZoneIT` once waited for 120 s after its preemption, on an overloaded machine. By the code, a writer that had left both stable replicas for their lag
planned a segment on the three spot nodes, and a seal must reach even an unused one. `PreemptionTest` reproduced that with a pause of 1 s. Zones had the same gap.
A writer now prefers a quarantined replica to such a set, and waits for a silent one until it is fenced, or for 8 s, which covers a full disk. Such a set always needed Raft, so nothing more waits for a quorum.
