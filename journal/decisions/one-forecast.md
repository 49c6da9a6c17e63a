# One forecast, one lead time, one statement of risk

**Problem.** The fleet's day took 5.13 core-hours, of which 1.5 were surplus workers. The ramp took 35 workers where 18 would do, and they left over five minutes.
[Three](planner-steps.md) [rounds](planner-waste.md) [of rules](following-the-load.md) had each added a margin, and the margins multiplied: a lead of 40 s, a fourfold steepening, a step of 20 s more, a lower target on ramps,
a higher price of risk in small clusters, a headroom for outputs, and six margins for a scale-in.

**Design.** [The manual](../../docs/internals/planner.md#3-optimize) has the rule. The headroom between the target load and saturation already carries part of a ramp, so the steepening is a second condition, and no factor on the first.
