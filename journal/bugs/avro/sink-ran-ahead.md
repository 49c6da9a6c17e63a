# A sink that waited for a schema duplicated outputs

- **Found by** reading, during the fix of [the caught wait](caught-schema-wait.md).
- **Symptom.** If a `sinkTo` function waited for its schema's id, the later records of the batch that did not wait were written twice, and ahead of the waiting one. That takes a second format, or an id that arrives meanwhile.
- **Cause.** After a miss, an operator runs the rest of its batch to start more reads, and undoes those calls. A sink's messages cannot be undone. Before external values, a sink could not miss.
- **Fix.** A sink does not run ahead. It reads no state, and a task loads one external value at a time, so nothing is lost.
- **Replays.** The duplicates depended on the cache, so no rule can repeat them.
- **Test.** `ExternalMissTest`, with the site `SINK`.
