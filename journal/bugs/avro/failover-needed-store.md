# A failover needed the object store for a known schema

- **Found by** an independent test of the connectors and formats.
- **Symptom.** While the store was down, a task failed over to a standby whose worker had not read its schema, and acknowledged nothing for the 40 s observed. Without Avro it resumed within 1 s.
- **Cause.** Only the store has the cluster's decisions on external values, and a standby runs no user code that would load them.
- **Fix.** From feature level 5 on, a worker sends each value that it knows to the holders of its standbys, one per tick. An entry with a value never changes, so a copy cannot be stale. Absences are not sent.
- **Test.** `ExternalValueTest`.
- **Cost.** A new message, once per value and connection. Every worker soon holds all schemas.
