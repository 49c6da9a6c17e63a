# One optimizer instead of the planner's rules

[The packing](planner-packing.md) has since replaced the search and the target load of this entry.

**Problem.** The planner of 0.1.0 had 158 constants and about 40 rules. Late outputs lowered its target load, which added
workers, which added messages. Its tests saw none of this, because their cluster moved tasks at once and had no queues.

**Outcome.** The planner has one objective and 30 constants, besides the fit's eight priors. In the model it has a seventh
of the late windows, for 4 to 8% more core-hours. On real VMs it still misses the goals for latency, cost and moves.

## The model

Its costs were set from the busy cores of twelve real workers at three rates and two shard counts (`CalibrationTest`). Its
noise and the cost of a move came from recordings. Commit `83eeb698` has the old planner with a first version of it.

| The old planner | Real | Model, eight seeds |
|---|---|---|
| The day: core-hours, late windows, moves | 7.2, 46, about 1,700 | 7.5, 43, 1,728 |
| Moves in three minutes on 12 fixed workers | 280 to 810 | 473 |
| Workers at 75,000/s after a bulk load | 14 to 17 | 10 |

| Scenario: core-hours, late windows, moves | Old planner | New planner |
|---|---|---|
| The day, with the costs of 0.1.0 | 7.48, 42.9, 1,728 | 7.75, 6.4, 1,060 |
| The day, with a fixed cost of 0.15 | 2.97, 25.9, 908 | 3.20, 3.5, 400 |
| Two peaks | 3.27, 13.1, 1,229 | 3.65, 5.9, 683 |
| A sawtooth | 3.36, 29.6, 1,396 | 3.97, 2.3, 803 |
| Ten steady minutes | 1.67, 21.8, 195 | 1.90, 1.1, 50 |
| No chaining | 1.00, 21.1, 211 | 1.38, 18.4, 43 |
| 12 fixed workers | 0.60, 10.0, 473 | 0.60, 8.1, 133 |

Tuning used seeds 1 to 8, and these tables seeds from 101. The model has no client-side latency, no stalls of a whole
worker, and no noise that machines share. Real runs have all three, and far more late windows.

## What the recordings showed

| Observation | Consequence |
|---|---|
| A VM's load varies by 7% each second and by 13% over about 7 s, with little slower drift. The first model had guessed 4% over a minute. | Speeds have a half-life of 60 s. With 20 s, moves chased noise. |
| A move costs its target 20 to 75 ms of CPU time. Ten a second made windows late. | Each move has a fixed warm-up load, which paces small tasks too. |
| A bulk load on cold JVMs fitted an execution factor of 5. | Only the part above 1 is uncertain in the prior. |
| Three workers each kept all the light chains, since a link was counted once per pair of workers. | Links count per edge, and a large scale-in repacks. The next run had them on one worker. |
| The count stopped at 16 with the busiest worker at 96%: relayed links cost more in the model than those of a staged placement. | Relays only cap the links. |
| Under overload, swaps and scale-ins undid each other every second. | Neither counts if it ends over the target. |
| With a fixed cost of 0.3, the ramp's margin asked for 17 workers at 385,000/s. | The margin may load workers 0.1 higher: 13 in the replay. |
| A plan takes about 12 ms for 13 workers. | |

For 1,000 synthetic workers a plan took 180 to 560 ms. Ending a rebalancing after 24 workers without a move made that 70 to 170 ms.

## Real runs

Each is one run on one-core VMs. The engine and the hosts' contention changed between them, so they compare nothing.

| Run | Workers | Late windows |
|---|---|---|
| 60,000 to 700,000/s and back to half, shortly before `b86b6762` | 3 to 13 | 19 of 44, the worst 970 ms |
| The morning to 2,000,000/s with 16 legs, at `b86b6762` | 4 to 24, the whole pool; it asked for 36 | 21 of 30, the worst 8.9 s |

## Each constant by itself

Means of six seeds. Differences of about two late windows, or of a factor of two in the steady moves, are noise.

| Change | Day: core-hours | Late windows | Steady: moves |
|---|---|---|---|
| None | 3.17 | 3.7 | 41 |
| `HEADROOM_DEVIATIONS` 0, so a target of 0.7 | 2.88 | 24.0 | 41 |
| `RISK_SCALE` 0.1 | 3.05 | 12.3 | 71 |
| `RAMP_MARGIN` 0 | 3.16 | 8.2 | 41 |
| `MAX_GROWTH` 2 | 3.20 | 8.0 | 41 |
| `HALF_LIFE_SECONDS` 15 | 3.42 | 5.3 | 210 |
| `TREND_SIGNIFICANCE` 2 | 3.33 | 1.3 | 173 |
| `PAYBACK_SECONDS` 300 | 3.26 | 3.7 | 100 |
| `COLD_COMPILER_LOAD` off | 3.37 | 3.8 | 41 |
| `MOVE_OVERHEAD` 0 | 3.28 | 2.3 | 99 |
| `MOVE_LOAD` 0 | 3.22 | 3.8 | 87 |
| `WARM_UP_SECONDS` 5 | 3.12 | 5.0 | 75 |
| `MOVE_SECONDS` 15 | 3.30 | 2.5 | 71 |
| `MOVE_PRICE` 0.1 | 3.23 | 3.7 | 58 |
| `SCALE_IN_MARGIN` 1 | 3.08 | 3.8 | 55 |
| `TRAFFIC_HALF_LIFE_SECONDS` 12 | 3.24 | 1.5 | 54 |
| `FIT_TOLERANCE` 0.2 | 3.20 | 4.3 | 44 |
| `REGRET_FRACTION` 0.02 | 3.11 | 2.3 | 40 |
| `SATURATION_SECONDS` 1 | 3.22 | 3.8 | 28 |
| `COLD_CHAIN_LOAD` 0 | 3.26 | 1.2 | 28 |

The last seven show no gain here. `COLD_CHAIN_LOAD` stays because real new workers reached 75 to 85% plus their compiler
and were late; its gain there was not measured by itself. The other eleven constants were not varied in this table.

## What failed

- **Headroom from the absolute deviation of the load.** It is small after a ramp's overshoot, so the target rose just before
  the scale-in at the peak: 21 to 12 workers, and a minute of late windows. The deviation is now relative.
- **Scaling in only halfway each time.** From three times the count, it still had 15.5 workers instead of 12.3 after two minutes.
- **No margin once a ramp has grown sevenfold.** The peak count fell from 33 to 17, but one seed's steep part had three late windows. The margin now tapers.
- **A target of 0.55.** On real VMs it kept 7 workers at night, and windows were late all the same.
- **A flush interval of 55 ms instead of 70.** One run each showed no gain, on hosts whose noise differed.

## Open

- On real VMs the count wanders with the hosts' contention, and a scale-in from 13 to 5 workers took three minutes. A likely
  cause of the delay, not verified, is that any throttled batch pauses it.
- A real doubling was briefly taken for a ramp, and asked for the maximum.
- The worker with the light chains is late at loads at which the others are not, and all alerts pass through it. Its risk
  should weigh more. The traces could supply that; the planner reads only saturation and throttling.
