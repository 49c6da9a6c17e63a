# The cycle of classes around `Task`

**Problem.** Twenty classes of `dev.ebb.worker.task` depended on each other in a cycle, by `jdeps`. Most of them were in it only through `TaskServices`:
every part of a task takes it, and its `GroupCommit` and `TaskScheduler` named `Task` and `TaskExecution`.

| Change | Classes that left the cycle |
| --- | --- |
| `GroupCommit` takes a `LoggedTask` | It, `Round`, `RoundQueue`, `DeferredRounds` |
| `TaskScheduler` takes a `ScheduledTask` | It, `ParallelExecutor`, `RunningTasks` |
| Both, with `FlushRequest` and `StepOutcome` as types of their own | `TaskServices`, `Lookahead`, `TaskOutputs`, `Replay`, `ExecutorBinding` |
| `BlockSample` as a type of its own | `WarmUp` |
| `Admission` holds the capacity rules, and the input path takes an `AdmittingTask` | `Ingress`, `SliceIntake`, `TableFlusher`, `TaskCalls` |

`ArchitectureTest` keeps `TaskServices` and the input path free of `Task`. The price is that 13 package-private methods of `Task` are public.

**Wrong guess.** With seven classes left, each seemed to need an interface of five to ten methods. Most of those calls asked for capacity, so
`Ingress` and `TaskCalls` now need no reference to a task, and the others share six methods.

**Left: three classes.** `Task` creates `TaskExecution`, whose `BlockRunner` calls back to verify and finish each block.

**Other cycles of classes**, by `jdeps`: 43 around `ChainContext`, 43 around the recursive `CodecResolver`, and 29 around the upgrade of stored keys.
Packages are in cycles only through `compat`. `jdeps` also found one between `state` and `state.cache`, through an inlined constant, which ArchUnit does not see. It is removed.
