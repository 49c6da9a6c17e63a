# One saturated worker undid a scale-in, and held the count for five minutes

**Found by** an independent analysis of a full-size day. With 4 s of foreign load on one of 36 synthetic workers, 29 stayed where 7 suffice. When that minimum expired, many went in one step.
On VMs, a night kept 9 to 11 workers where three were required.

**Cause.** `ScaleInGuard` took the saturation of any worker for an overload, and its minimum ended at once.

**Fix.** An overload is a busy median worker, or a backlog that calls for workers. The minimum halves every two minutes, and halts for five minutes two workers above the count that failed.

**Sibling.** The reasons in `ebb plan` named the disk of a hypothetical placement, and two predicted peaks that were often equal. They now give the predicted mean loads and the measured median,
and name a disk only if it is too full now. The division by 1 ns in the traffic rates had already been fixed.

**Tests.** In `ScaleInTest`, `keepsScalingInWhenOneWorkerIsSaturated` and `releasesWorkersOneByOneAfterAnUndoneScaleIn`.

**Cost.** A scale-in that overloads a minority of the workers is left to relief and to the ordinary scale-out.

**Wrong guess.** A minimum that decays without a halt would repeat the failed step of a small cluster within 80 s, by calculation.
