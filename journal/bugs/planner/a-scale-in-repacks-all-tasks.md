# A change of the worker count repacked all tasks

**Found by** an independent analysis of a day on VMs. A scale-in at a constant rate made 112 to 138 moves, saturated their targets, and was undone. On the ramp, 124 tasks moved 407 times.
A worker that returned after a failure delayed outputs for longer than the failure had.

**Cause.** Every candidate was a new packing of all tasks, in which moves had no price, and each arriving worker started another one. The price that the ledger then applied was a tenth of the real cost.

**Fix.** [An incremental placement](../../decisions/incremental-placement.md), which also has the failed attempts. A scale-in whose targets' disks would be over 80% full is refused.

**Tests.** `MoveCountTest`, all of whose cases fail with an earlier optimizer, and `IncrementalPlacementTest`.

**Cost.** About 4% more core-hours in the synthetic day, since the chains share workers less exactly.
