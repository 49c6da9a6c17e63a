# A first use from the docs alone

A model that had not read Ebb's source made this trial, with the release archive, the docs and `--help`. It also needed
`javap` for signatures that the docs lacked. No person took part.

## What was tried

A smart meter pipeline: JSON readings, deduplication in a map with a TTL, consumption per meter, a timer for silent
meters, and a second `keyBy` to totals and 5 s event-time windows per feeder. It ran on three local workers at about
400 readings/s, half from `ebb produce` and half from kcat, which wrote to one partition.

A Python script recomputed consumption, totals and closed windows from the inputs. Timers were checked only in the test driver.

| Step | Readings so far | Result |
| --- | --- | --- |
| Three deploys and a backup under load: fields added and removed, a new keyed stage and topic, a parameter, a version that throws, a rollback | 25,300 | Exact, apart from the 277 readings that threw, for which there were 277 dead letters |
| A deploy that changes a field from `int` to `long` | | Refused, with the field's name |
| A restart with the first command line | 25,860 | Exact |
| A backup, and a restore from 12 to 5 shards | 28,020 | Exact |
| A deploy that keys by the tariff instead of the feeder | 28,240 | **Accepted, and the feeders' totals were wrong** |

A wrong pipeline, parameter or stage name, a write to an output and a read of an input each got an error that named the mistake.

## What changed

| Obstacle | Change |
| --- | --- |
| The changed key selector showed only as "the jar is changed". | It needs `--allow-loss`. |
| Renaming a field of a state was accepted, though it resets the field for every key. | A removed and an added field of one type need `--allow-loss`. That includes unrelated fields, as in the trial's own first upgrade. |
| While every tenth record failed, `ebb deploy` and `ebb status` showed nothing. | Both count dead letters. |
| `ebb consume --json` printed a dead letter's stage and error in Base64, because its value was binary. | Each header is encoded separately. |
| `ebb status` called the count of `--workers 3` automatic. | It no longer does. |
| The docs did not show `deleteTimer`, the context's time, emitting to a side output, parameters, or a window's result. | `docs/guide/pipelines.md` does. |

## Comparing key selectors

| Option | Assessment |
| --- | --- |
| Compare the bytecode | Reports `Usage::feeder` rewritten as a lambda, and misses a changed parameter. Not built. |
| Run both versions on recent inputs in the workers | Covers every codec, but not `--dry-run` or an idle cluster. Not built. |
| Store the keys of synthetic records in the layout | Chosen. It detected both changed selectors that were tried, and accepted the lambda. |

A difference needs `--allow-loss` instead of being refused, because two selectors may differ only on records that never occur.

## What remains

- A stage is assumed to use every state descriptor of its top-level class. `ebb state get` then shows defaults for other
  stages' states, and `ebb deploy` repeats a change for each stage.
- `ebb state get` shows an unknown key with default values.
- A dead letter from a later stage is in its codec's binary form, and no command sends it again.
- A JSON record without a string field passes the parser, and fails only where it is next encoded.
- A class name that is outdated in `META-INF/services` gives a bare `ServiceConfigurationError`.
- Changing one parameter needs the jar and all other parameters again.
- `ebb backup` needs `--store`, though the cluster knows its store.
