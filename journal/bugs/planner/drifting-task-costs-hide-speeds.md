# The planner measured no machine's speed

**Found by** an analysis of a day's plans on VMs. Nearly all workers had a speed of 1.00, even one that lost half of its CPU for a minute.

**Cause.** A task's relative cost was a mean of ratios to a median. Stalls make that mean exceed 1, so all costs of a chain grew in every round, to 4.5 in a recording of five minutes.
The typical time per record fell as much, and with it the weight of every speed sample. The synthetic cluster has symmetric noise, and never showed it.

**Fix.** `SpeedEstimator` averages logarithms. In that recording the costs stay under 1.8, and the speeds of equal CPUs end between 0.95 and 1.06 instead of 0.88 and 1.14.

**Test.** `EstimatorTest.measuresASlowMachineAfterMinutesOfNoise`, in which a machine of half the speed had 0.96.

**Cost.** None measured.
