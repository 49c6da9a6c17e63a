# K23: surplus workers at a steady load

**Found by** an independent test of the planner.

**Cause.** The margins were those of shared VMs, on any machine. The scale-in margin also kept workers so far below the target load that their traces never raised it.

**Fix.** The margins follow the measured noise. A ramp gets the lowest target, so that it is no later. [The benchmarks](../benchmarks/planner.md#on-one-machine) have
the real runs, in which the planner earlier kept 6, 8 and 6 workers. A rise by 80% in 40 s from the third load had a worst p99 of 205 ms, and 212 ms before.

**Failed attempts.** Waits that grow linearly without noise predicted that a load of 1 would hold, while 0.79 gave 330 ms. Fast learning on noisy machines doubled the late windows of the model's day.

**Test.** `ScaleInTest.keepsAtMostFifteenPercentMoreWorkersThanTheBestFixedCount`, which allows five minutes to settle. Without the fix, the planner kept 7, 10 and 15 workers where 5, 7 and 12 hold.

**Cost.** Means of eight seeds of the model, shortly before the final version, as core-hours and late windows:

| Scenario | Before | After |
| --- | --- | --- |
| The day | 3.09, 2.3 | 3.15, 1.9 |
| The day at half the noise | 3.12, 0.1 | 2.94, 0 |
| Two peaks | 3.18, 7.1 | 3.50, 0.4 |
| A sawtooth | 3.15, 7.5 | 3.50, 0.8 |
| A doubling | 0.77, 3.9 | 0.88, 3.8 |

**Open.** On a busy host one surplus worker remains. The day on shared VMs still has late windows (K22).
