# A generated class within a record failed every record

- **Found by** a trial of production use.
- **Symptom.** `Codecs.ofFields` accepted a record with a generated Avro class at the start, and then refused each value: "cannot store Utf8.hash". Before a `mapAsync`, no such dead letter was replayable.
- **Causes.** A `CharSequence` field is untyped, so only a value showed `Utf8`, which caches a hash code. And `EmitCheck` knew handoffs and `combine` as the places that encode a record, but not the stages that store their inputs.
- **Fix.** An untyped `Utf8` is stored as its text. The call that emits to a `mapAsync` or a join fails if the codec refuses the record, so its input is the dead letter.
- **Rejected.** Refusing a generated class at the start, or giving it Avro's codec unasked. Both would break the pipelines whose classes have `String` fields, which work and have stored state.
- **Replays.** `REFUSED_AVRO_STRINGS` and `UNCHECKED_STORED_INPUTS`. `ReplayedLogIT` replays such blocks of 0.4.0.
- **Tests.** `GeneratedClassTest`, `EmitCheckTest`.
- **Cost.** One more dry run per record that reaches such a stage within its chain. Each `Utf8` is stored with its class's name.
