# The planner's estimators and controllers

**Problem.** Follow a load that changes 13-fold in a day, on workers whose costs are unknown, partly
invisible to the process, and 3 to 10 times too high for their first seconds. `docs/planner.md` describes
the result. This entry says why it has that shape.

Every number here comes from the synthetic cluster in `ebb-planner`'s tests: a fluid model with instant
migrations, written by the same author as the planner. It shows that the control loop is stable. It says
nothing about real costs, and the constants have not been tuned on a real cluster.

## Choices made by reasoning, without a comparison

- **Measured execution time is one feature, not one per chain.** A bulk load and the traffic after it have
  very different costs per record. With a coefficient per chain, the fit would have to forget its
  communication costs in order to follow. Now the fit has six coefficients for any pipeline, so trying all
  63 active sets with Hipparchus's solver gives the exact non-negative optimum.
- **Regularization is relative to the mean error, not the sum.** Balanced workers give nearly identical
  equations. A prior that fades as samples arrive would leave the split between the terms to noise.
- **Speed comes from execution times, not from the fit's residual,** which would be circular. The same
  measurement then paces the load of a new worker.
- **Two placement algorithms.** Mapping a fresh packing every second would move tasks on noise. Local search
  from the present placement is stable, but cannot leave an all-to-all spread. So local search runs always, and
  a packing is adopted only when it is clearly better.
- **Two packing orders.** With 8 shards, sinks first uses whole workers for small tasks that would fit in
  the gaps between the large ones. Largest first is tried as well.

## What failed

| First version | What happened | Now |
|---|---|---|
| Trend from 8 samples, projected over the delay plus 10 s | With 2% noise, a ramp of 1% a second went unnoticed for long stretches: 21 s over the latency limit in the light day | A second, 20-sample window, a noise threshold and a 20 s horizon: 7 s (changed together with the next row, not measured apart) |
| Trend measured during throttling | A warming worker admits more each second, which looked like a ramp: 3 workers for a load that needs 1 | The trend is frozen under overload: 1 worker. A cold start far below the need became slower, 86 s against 67 s |
| If no count meets the target, raise the load limit | At an impossible rate it grew to 126 workers, all-to-all, and throughput fell from over 4 million to under 0.3 million a second | It lowers the rate until a packing exists |
| That fix alone | Still 116 workers and a collapse, since each move ignores the peers that it adds for third workers | The whole result of local search is checked, links count however sparse, and peers may take at most 70% of a worker's room: 55 workers, about 8 million a second |
| A worker without tasks counts as half speed | No repacking ever looked better, so 45 of 74 workers stayed empty | The assumed speed reaches 1 after 20 s |
| Caches overcommitted at most twice | With full caches, memory set the count even at high load: a mean of 19.0 to 20.1 workers in the heavy day | Three times: 17.0 to 18.0 (changed together with a lower minimum gain per move) |

## Results on the synthetic cluster

The 24-minute day with 10 s of provisioning delay, five seeds each:

| Workload | Peak rate | Workers, mean | Workers, peak | Seconds over 300 ms | Moves |
|---|---|---|---|---|---|
| Light, 64 shards a chain | 2,000,000 | 5.6 | 12 | 0 to 5 | 520 to 611 |
| Heavy, 128 shards a chain | 400,000 | 17.0 to 18.0 | 37 to 41 | 23 to 37 | 1,393 to 1,962 |

In the runs that were traced, the misses follow hour 5, where the slope rises fourfold. A trend cannot
foresee that; the daily pattern could. There is no comparison with an offline search yet.

With 1,000 workers and 20,000 tasks, 90 plans that included a repacking and a large scale-in took 99 to
818 ms, median 191 ms (one run, on a busy 32-core AMD EPYC machine).
