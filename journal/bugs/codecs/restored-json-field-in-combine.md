# A nested JSON field that was removed and restored kept its value in a combine buffer

- **Found by** `BufferedTypeChangesIT`, which runs the type changes of docs/guide/upgrades.md on handoffs in flight, combine buffers, windows and tables.
- **Symptom.** A record waited in a `combine` over two deploys. It left with the value of a nested field that the first had removed, where state has the default.
- **Cause.** A restored group keeps its bytes unless its schema has changed, and a JSON schema lists only the top level.
- **Fix.** The name of a buffer with JSON has the version that encoded it, and another version encodes its records again.
- **Rejected.** Encoding again at every restore: a task that restarts would then differ from one that continues, unless the codec is idempotent.
- **Test.** `BufferedTypeChangesIT`, rows "removed field", "renamed field" and "replaced class".
- **Cost.** One more encoding of each buffered record per deploy. Not measured.
