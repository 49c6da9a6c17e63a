# A deploy refused compatible unions

- **Found by** a trial of production use.
- **Symptom.** Changing `"string"` to `["string","null"]` was refused with "changes from string to ", and so were a reordering and a third branch.
- **Cause.** Only a union with a leading null is stored as a nullable type. The others are unions without a name, which matched only each other.
- **Fix.** `Branches` gives a plain, a nullable and such a union type one form, and matches their branches by type.
- **Rejected.** Storing both orders as a nullable type, as the report proposed. It changes the bytes of stored keys, and leaves three branches refused.
- **Replays.** `UNMATCHED_BRANCHES`, so the deploy needs feature level 5.
- **Test.** `SchemaPairsTest`.
