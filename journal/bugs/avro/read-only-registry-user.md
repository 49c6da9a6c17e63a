# A registry user who may only read blocked the outputs

- **Found by** a review of the code.
- **Symptom.** The task waited for ever, although the subject had the format's schema.
- **Cause.** A format only ever registered its schema, and took the denial for an outage.
- **Fix.** After a denial it looks the schema up under its subject. If that lacks it, the task waits and says so.
- **Test.** `SchemaRegistryTest`, against a mock of the documented API.
