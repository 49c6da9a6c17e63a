# A short saturation removed a ramp's margin, and a worker was released on the ramp

**Found by** an independent analysis of a full-size day. The forecast fell from 704,000/s to 405,000/s, and a scale-in was followed by a scale-out 10 s later.
On the next day, a stall at 2,000,000/s was forecast as 1,151,000/s and then as 3,158,000/s, which bought two workers.

**Cause.** Any saturation marked the samples as distorted for 15 s, which set the margin to 0, and a rising trend did not prevent a scale-in.
A blocked producer also creates its records late, so even their timestamps showed a dip and a burst.

**Fix.** Distorted samples keep the margin of the last undistorted slope. On a ramp, only workers beyond 2.5 times the forecast may go.
`StallFilter` continues the trend through a dip, and charges the burst against it.

**Siblings.** Noise of 1% once passed for a ramp, which took 12 synthetic workers to 22, so a ramp must now have risen by 5%, and its margin is at most four times its rise.
A shrinking backlog suppressed every scale-out, even of five saturated workers that needed twelve. A bulk load looked like a ramp, and its end released half of the workers a second before the traffic.

**Tests.** `ScalingTest.climbsTheMorningInFewStepsAndReleasesNoWorkerOnTheWay`, `ScaleInTest.keepsTheWorkersThroughAShortPauseOfTheInput`, and seven in `ForecasterTest`.

**Cost and failed attempts** are in [the decision](../../decisions/following-the-load.md).
