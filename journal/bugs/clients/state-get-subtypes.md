# `ebb state get` hid subtypes, and failed on a getter

- **Found by** an independent test of the pipeline API.
- **Symptom.** `Open[n=0]` and `Closed[n=0]` of one sealed type looked alike. One getter that divided by zero made all of the key's state unreadable.
- **Cause.** Jackson's defaults wrote classes that were not made for JSON.
- **Fix.** `StateJson` adds `@subtype`, writes only a record's components, and shows the exception of another class's getter as its value.
- **Rejected.** Rendering the stored bytes by their schema, as for dead letters: a custom codec has none.
- **Test.** `StateJsonTest`, and the command on three workers. Its four original tests fail with Jackson's default mapper restored.
- **Cost.** A record's derived getters are no longer shown. Each getter is called twice.

**Regressions.** An independent test of this fix found two, in no release. Each has a test in `StateJsonTest` that failed without its fix.

- A component that `@JsonNaming` renames and that also has a getter was omitted. Components are now also matched by Jackson's internal name.
- `@JsonUnwrapped` between sealed types failed, because both had `@subtype`. The inner one now has its property as a prefix.
  Jackson drops the outer prefix of a nested unwrapped record, so nested properties of one name repeat that key.
