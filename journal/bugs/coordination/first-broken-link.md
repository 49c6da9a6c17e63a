# A worker that is cut off can have its healthy peer fenced first

**Found by** `tools/simulate 1120000257 1` on `e608cb2b`, the only failure among 1,400 new seeds. It is fixed.

Node 4 was cut off from all other workers, and not from the leader. Only one of its links carried traffic, so the leader knew of one broken link, and fenced
its healthy end. That node's tasks then went to node 4, which was fenced 16 s later, at its second broken link. Each failover restarted the wait for a producer, and node 4
never rejoined, so the last wait took its full 72 s. Windows were still open after the scenario's 90 s, with 1 s of that wait left. No wrong output was seen.

**Fix.** When the leader learns of a broken link whose ends have no other, it has both probe two random workers. Their reports arrive about 1 s before the eviction, so that comes no later.
Probing at every broken link was rejected: when a zone is cut off, the probed workers would collect the most broken links, and go first. `ControlTrafficTest` has the case.
