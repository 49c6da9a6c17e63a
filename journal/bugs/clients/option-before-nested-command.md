# An option before a nested command was ignored

- **Found by** an independent test of the operator's tools.
- **Symptom.** `ebb dead-letters --config staging.yaml replay --all` replayed the dead letters of the cluster on port 8080, and exited with 0.
  So did `--url` in that position, and `--stage` there filtered nothing. Nested commands rejected `--config` after their name.
- **Cause.** Parent and child each had their own options, and only first-level commands had `--config`.
- **Fix.** `NestedCommands` moves the nested name before all options, so the child gets or rejects each of them. `ConfigFile` serves
  the innermost command. A file's `id` goes to `ebb node` only: `ebb dead-letters` took it as a filter, and so showed nothing.
- **Test.** `NestedCommandsTest`.
- **Cost.** Not measured.
