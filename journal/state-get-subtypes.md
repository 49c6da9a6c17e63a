# `ebb state get` hid subtypes, and failed on a getter

- **Found by** an independent test of the pipeline API.
- **Symptom.** `Open[n=0]` and `Closed[n=0]` of one sealed type looked alike. One getter that divided by zero made all of the key's state unreadable.
- **Cause.** Jackson's defaults wrote classes that were not made for JSON.
- **Fix.** `StateJson` adds `@subtype`, writes only a record's components, and shows the exception of another class's getter as its value.
- **Rejected.** Rendering the stored bytes by their schema, as for dead letters: a custom codec has none.
- **Test.** `StateJsonTest`, and the command on three workers.
- **Cost.** A record's derived getters are no longer shown. Each getter is called twice.
