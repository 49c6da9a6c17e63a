# A field could change to an interface that cannot hold its values

- **Found by** an independent test of the operator's tools.
- **Symptom.** A `String` field became a `JsonNode` without a flag, and each read of an earlier value threw a `ClassCastException`.
- **Cause.** `Schema.Dynamic` had no declared type, so every interface counted as `Object`.
- **Fix.** It has a `DeclaredType`, with its supertypes and arguments. A deploy is refused if the earlier type is final and does not fit. It needs `--allow-loss` if only some values may fit.
- **Rejected.** Storing that type: no existing layout has it, and feature level 4 could not write it. `DeclarationComparison` takes it from both jars instead.
- **Remains.** The earlier declaration of an untyped field is unknown if that version no longer loads, or if a call creates the descriptor. The read then throws, and its dead letter can be replayed after a rollback.
- **Test.** `FieldTypeDeployTest`.
- **Cost.** Renaming the interface of an untyped field needs the flag.
