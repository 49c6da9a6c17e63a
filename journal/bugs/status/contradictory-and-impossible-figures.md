# The status had contradictory and impossible figures

**Found by** a test of the dashboard in a browser, and a check of every figure's range in a run on 133 VMs.

| Shown | Cause | Fix | Test |
|---|---|---|---|
| "Need about 13 workers", and "more workers cannot help" | Under an even overload, each task is above the target load, and so counted as hot. The count also gave one task several workers. | A task counts for one worker at most, and the bottleneck is no single task while workers are lacking. Only the explanation changes. | `PlannerTest` |
| `recovering`, without a failure | A moved task that replays its source's log has that phase. Real runs did not repeat this, so the cause is read from the code. | The health is `overloaded`, `late` or `waiting` then. | `StatusBuilderTest` |
| 3,055 records/s for 2,000, and a key's share of 34% for 50% | A record in the wrong partition counted in both tasks. | The status subtracts what a task sends to its own chain. The planner still counts both, since both cost time. | `DiagnosticianTest` |
| "has been in a call for 0 s" | The watchdog reports after 250 ms without a tick, also if calls keep returning. | Below a second, it reports the loop's time in milliseconds. | `FaultyCodeTest` |
| A load of 1.17 | A long turn of the loop counts in the interval in which it ends. | The status limits it to 1. | `StatusBuilderTest` |

Rates of 10^15 and negative measurements were [already fixed](../../decisions/ten-times-the-fleet.md), and that run had neither.
