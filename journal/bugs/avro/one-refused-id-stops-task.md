# One schema that the registry refused stopped its task for good

- **Found by** a check of the code against the registry's documented API.
- **Symptom.** With status 403 for one id, or 404 for one reference, the task waited without end for that record.
- **Cause.** One error code meant that a schema is absent, and all others counted as an outage.
- **Fix.** A missing reference makes the schema absent. So does any refusal of an id, if the registry then returns an id that the worker has read before, and still refuses this one. The values are dead letters, and can be replayed.
- **Rejected.** The same rule for status 5xx. A registry whose store is down can serve known ids from its cache, and that outage would make dead letters of valid values.
- **What remains.** A worker that has read no other id has no evidence, and waits. A deploy ends that wait.
- **Test.** `SchemaRegistryTest`.
