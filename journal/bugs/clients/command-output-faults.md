# Faults in the output of restore, dead-letters and state get

Found by an independent test of the operator's tools. Each fix was rerun on real processes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `ebb restore` with too few shards printed a stack trace, and exited with 1. | The layout's exception was not translated. | It is a usage error, with exit code 2. | `ReshardingLimitTest` |
| `ebb dead-letters` showed the class tags of untyped values. | It printed the stored JSON. | It removes the tags of values and keys. | `JsonRendererTest` |
| `ebb state get` showed `Bytes` as an array, an offset and a length. | `Bytes` is a record. | It is Base64, like `byte[]`. | `StateJsonTest` |

**Undone.** The test also reported that `ebb state get` omits components with `@JsonIgnore` or `WRITE_ONLY`. Showing them was undone, since such an annotation often hides a secret.

**Cost.** None for records: only these commands changed.

## What remains

`ebb dead-letters` shows the `=` that marks an exact time in stored JSON. A stored schema has no types of nested fields,
so removing the marker would also alter a string that resembles a time, which may be why the record failed.
