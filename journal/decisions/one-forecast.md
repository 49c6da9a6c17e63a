# One forecast, one lead time, one statement of risk

**Problem.** The fleet's day took 5.13 core-hours, of which 1.5 were surplus workers. The ramp took 35 workers where 18 would do, and they left over five minutes.
[Three](planner-steps.md) [rounds](planner-waste.md) [of rules](following-the-load.md) had each added a margin, and the margins multiplied: a lead of 40 s, a fourfold steepening, a step of 20 s more, a lower target on ramps,
a higher price of risk in small clusters, a headroom for outputs, and six margins for a scale-in.

**Design.** [The manual](../../docs/internals/planner.md#3-optimize) has the rule. The headroom between the target load and saturation already carries part of a ramp, so the steepening is a second condition, and no factor on the first.

**Outcome.** The surplus is smaller, and **the synthetic days have more late windows than before.** A target load of 0.75 failed on real VMs. `Tuning` has 53 constants instead of 65.

## Synthetic results

Core-hours; late windows. With the recorded fixed costs, the earlier planner took 4.47 core-hours and 26 workers, like two of the three recorded days. The third's 5.13 and 35 were not reproduced.
The model has since gained load shedding, the real arrival limits and a longer flush interval, so the columns differ by more than the planner.

| Scenario, eight seeds | Before | Now |
| --- | --- | --- |
| The day | 3.60; 0 | 3.09; 5.4 |
| The heavy day | 4.78; 0 | 3.76; 2.1 |
| Two costly peaks | 1.39; 1.0 | 1.22; 2.5 |
| A costly sawtooth | 1.66; 1.9 | 1.53; 2.3 |
| A steady load | 1.97; 0 | 1.76; 2.6 |

## The first day on VMs

It ran an early version, with a target of about 0.75 from the noise alone. It released 20 of 24 workers in 65 s, and the ramp took 24 instead of 35. **It was late in nearly every window from the peak on.**

| Observation | Change |
| --- | --- |
| Windows were on time up to a mean load of 0.66, and late from 0.72. Stolen time rose from 0.01 at a load of 0.68 to 0.10 and more at 0.87, so an overload sustained itself. | The target starts at 0.66 there, and late windows lower it. The synthetic VMs have that throttling. |
| The traces' rule hardly lowered the target. It skipped every trace that passed a worker with a move in the last 20 s, and shedding moves tasks all the time. | It counts all traces, and asks only whether a worker lacked CPU time. |
| Workers were released a second apart, while windows were late and loads 0.1 above the plan. | A release or a late window adds a margin of 0.1, and the measured excess counts. |
| Three workers were planned at 0.57, ran at 0.72, and were late. Four were on time. | Small clusters get more headroom, and an undone scale-in is not repeated for five minutes. |

None of these changes had run on VMs when it was made.

## Each rule's gain

One rule off at a time, with eight seeds, before the changes of the table's first three rows and without throttling. Late windows differ by about 1.5 by chance.

| Without | The day with cheaper events | Two costly peaks | Verdict |
| --- | --- | --- | --- |
| Nothing | 2.82; 5.4 | 1.68; 2.1 | |
| The steepening of ramps | 2.68; 10.1 | 1.21; 4.3 | Kept, but only up to six times the ramp's first rate. With a step of at most 25%, that gave 2.70; 6.3 and 1.24; 2.3. |
| The headroom of a worker with many outputs | 2.80; 8.5 | 1.63; 2.6 | Kept. It now sums to zero, and so costs no workers. |
| The price of a chain's further hosts | 2.80; 8.1 | 1.65; 2.1 | Kept |
| The hysteresis of the count | 2.75; 6.3 | 1.64; 2.3 | Kept |
| The small clusters' headroom | 2.76; 6.4 | 1.67; 2.1 | Kept |
| The wait before a scale-out at a level load | 2.84; 4.4 | 1.68; 2.1 | Kept: shifting hot keys caused 62 moves instead of 28. |
| Placing tasks for the rate in 5 s | 2.82; 7.1 | 1.68; 2.1 | Kept |
| The weight of late windows | 2.81; 4.6 | 1.68; 2.1 | Deleted |
| `MAX_RESIDUAL_RISE`, `MIN_FOREIGN_LOAD`, `SETTLING_WEIGHT`, `MAX_CATCH_UP_WORK`, `RAMP_END_FACTOR`, `STEEP_RISE_COUNT`, `SWAP_FACTOR` or `MAX_RELIEF_FRACTION` | 2.81 to 2.83; 4.6 to 6.3 | 1.66 to 1.71; 2.1 to 2.5 | No effect here. They serve stalls, hot keys and slow machines, which these scenarios hardly have, and are the next to try deleting. |

The prices of moves, the repacking and the patterns were not switched off.

## What failed

- **Wrong guess: that shedding makes a load of 0.75 safe.** In the model it halved the late seconds. The hosts' throttling was not in the model.
- **A surge as a factor on the mean load.** Fixed costs differ between workers, so one saturated at the ramp's knee while the mean had room. Each worker's own surge counts now.
- **A repacking for one worker fewer.** It reached the best count of a small cluster sooner, but its moves made windows late on busy workers.
- **A scale-in after half of the lead time** saved 1% and gave 8.6 late windows instead of 6.3.
- **A quarter of the price for copies** gained nothing beyond chance, and fewer tasks went to their standbys.
- **Adding workers for a backlog only in its first 3 s.** The estimates still lag then, and a tripled cost was late for 39 s instead of 36.
- **Three hosts for the chain of the alerts,** so that one stall delays a third of them. The model has no stalls below a second, and showed only the cost: 2.85 core-hours instead of 2.76. It is not in the product, and needs a test on VMs.

## What stands in the way

- **Lateness and core-hours trade against each other.** In the model, a tenth more workers halves the late windows at best.
- **The model is linear, and the night's cost per record is more than twice the marginal one.** The first ramp therefore bought 13 workers at 400,000/s.
- **A flash crowd is late for about 31 s in the model:** 3 s to notice it, 11 s for the workers, 8 s of warm-up, and the backlog. The goal was 20 s.
- **P5.** With shedding, a fixed count of 11 held a load for which the planner kept 13 for six minutes. The tests of P5 run both without shedding.
- Tests that demand no late window of one seed still change their result with any constant. Several now allow one late window, or bound a mean over seeds.
