# Deploys compare what is stored

## A moved branch

A layout had no edges within a chain, so a deploy loaded the current jar to see them, and guessed if that failed. A stress test moved a branch
from a side output to before the `keyBy`, and lost 139 of 11,320 acknowledged records without a dead letter.

Each layout now has a `StageOutline` per stage. The comparison reads only layouts, and the guesses are deleted.

A version of an earlier release gets its outlines from its jar. For one that does not load, the first plan was to accept only an equal layout.
That is not enough: both versions of the moved branch have equal stages, chains and links (`MovedStageTest`). So other stages are refused, and
equal ones need `--allow-loss`. Refusing those too would leave no way to repair the pipeline.

## A renamed state

If a call creates its descriptor, no field holds it, and a rename restarted every count without a flag.

| Option | Drawback |
|---|---|
| Ask the tasks which states they hold | It does not tell which the next version will open. Every deploy of such a pipeline would need `--allow-loss`, which accepts all other losses too. A stopped task cannot answer. |
| Run both versions on recent records | It misses rare branches, timers, idle pipelines and `--dry-run`. |
| Search the jar for the name | A stage often has the name of its state. |
| Require declared states | It breaks documented programs. |
| Trace the constants that flow into the name | Chosen, and the only one built. |

`MethodInterpreter` makes one pass over each method that `StateFinder` reaches. A result depends on all operands, so concatenation, `formatted`,
loops and helper methods need no case of their own. The outline stores the literals, templates, field values and captured parameters that reach
a descriptor's constructor. The first version matched calls by their class, and so could not follow an override.

It errs in both directions. Rewriting `"a-" + x` as `"a-%s".formatted(x)` needs the flag although no name changes. It misses a change in the
part that comes from records, and an expression that keeps all its constants and combines them differently. [Whole expressions](../bugs/deploys/recombined-state-name.md) have since replaced the constants.

## The context class loader

`ServiceLoader.load` found a jar's providers in `TestDriver`, and none in a cluster. One loader per thread is not possible, since a thread runs several
versions during a deploy. A `StageGraph` remembers the loader with which it was defined, and `Topology` installs it around each batch.
Threads inherit that loader, so the event loop's pools reset it.
