# The classes around `Task`

**Problem.** `Task` had 906 lines, in one package with everything that touches a task. A block's way led through `Task`, `TaskExecution` and `BlockRunner`,
which called back to verify and finish it. Every part took `TaskServices`, which mixed the worker's resources with those of its one pipeline.

| Question | Choice | Reason |
| --- | --- | --- |
| Where does a block end? | `BlockExecutor` returns a `BlockResult`. | `Task.executeBlock` then shows what follows a block, and the executor calls nothing back. |
| How do the scheduler and the group commit reach a task? | Through `TaskTurns` and `TaskLog`, which know only the interface `TaskSteps` | Their bookkeeping was a large part of `Task`. |
| How does a part wake another? | A `Signal` in the `TaskContext` | No part needs a reference to `Task`, which `ArchitectureTest` checks. |
| Who adds an input that no producer sent? | A `ControlInputSource` | Stalls, watermarks, results of calls, requests for rows and output limits each had code in several methods. |
| What does a second pipeline need of its own? | A `PipelineContext` | The rest is in `WorkerResources`. |

`Task` has 240 lines. The change adds 400 lines in all, mostly constructors and imports. It removes no work from a tick: `Task.tick` does not appear in the profiles of
the fleet on 12 machines, whose fixed cost is in packets and wake-ups.

## The executor's classes

`runtime.call`, `runtime.handoff`, `runtime.output` and `runtime.redrive` have the classes that do not know `ChainContext`. The operators stay in one package.
Each of them uses that class's mutable fields, so a package per kind of operator would make those public. That division needs a smaller `ChainContext` first:
its tables, its dead letters and its traced timers belong to one kind each.

**Other cycles of classes**, by `jdeps` for release 0.5.0: 43 around the recursive `CodecResolver`, and 29 around the upgrade of stored keys.
