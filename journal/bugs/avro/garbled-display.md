# State queries and dead letters garbled Avro records

- **Found by** a trial of production use.
- **Symptom.** `ebb state get` showed a string as `{"byteLength":6,…}`, beside 1.9 kB of schema. A dead letter showed the decimal 128.49 as `{"decimal-2":"21"}`.
- **Cause.** A state's objects were written as beans. A dead letter is shown by its stored schema, in which a logical type is a record.
- **Fix.** `AvroSerializer` writes Avro's objects by their schemas, and `JsonRenderer` recognizes logical types and unions. Both show values through `LogicalTypes`.
- **Rejected.** A rendering method of `Codec`. Dead letters are shown without the pipeline's classes, and a record within another class has no Avro codec.
- **Tests.** `AvroStateJsonTest` and `AvroRenderingTest` expect the same JSON.
