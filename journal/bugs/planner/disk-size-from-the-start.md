# A node that starts on a full disk keeps that size

**Found by** an independent test of the upgrades. A node with both roles restarted while other files filled its disk, and the operator then freed 2.5 GB. With 140 MB of state, the planner went from two workers to its maximum of five,
"to keep the disk of each under 80%". A plain worker was released within 20 s instead. Nothing was lost.

**Cause.** `Node.createDescriptor` measures the free space once, and the planner takes that as the disk's size. It still gives the worker one task, which exceeds that size at any worker count.

**Fix.** The count follows the total of the state against the median disk, and no longer the fullest one. The size is still that of the start, so the node gets few tasks until it restarts.

**Test.** `PlannerTest.needsNoMoreWorkersForANodeThatStartedOnAFullDisk`. With a slot that has the stale size, it showed the false need for workers, but not the scale-out.
