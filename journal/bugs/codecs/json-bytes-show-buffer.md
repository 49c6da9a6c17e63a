# A `Bytes` in a JSON message showed its whole buffer

- **Found by** a trial of production use.
- **Symptom.** `record Audit(String customer, Bytes payload)` was written as `{"array":…,"offset":…,"length":…}`, with up to 104 other customers' payloads. A replay has another buffer, so the task stopped after a failover.
  A `Message` leaked likewise, a `BitSet` became `{"empty":false}`, all `Bytes` map keys of one length had the same name, and a Base64 string was malformed as input.
- **Cause.** `Bytes` is a record, and the message mappers had no form for it.
- **Fix.** `BinaryForm` writes and reads both classes in Base64, with the default mapper and with the pipeline's, unless that has a serializer for them. It still reads the object that 0.4.0 wrote to topics.
- **Replays.** `BINARY_VALUES_AS_BEANS` selects a mapper without the module. So the leak ends only when the feature level is 5. A pipeline version in the legacy form still stores the object in its state.
- **Test.** `BinaryFormTest`. `GeneratedClassesTest` compares the JSON of slices before and after a handoff.
- **Cost.** A level 4 process creates a second mapper for each format that Jackson handles. A `Bytes` in an input is read by Jackson, and not by the direct reader.
