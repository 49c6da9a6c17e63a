# A value of another schema was read with another meaning

- **Found by** a trial of production use, and by a review of what the code assumes about Avro's library.
- **Symptom.** A decimal 12.5000 was read as 1250.00, a time in microseconds as the year 57971, and a `Refund` as an `Order`. A field's alias was ignored if the namespaces differed, so the field got its default.
- **Siblings.** A large `int` or `long` was rounded to a `float` or `double`, invalid UTF-8 was replaced, and `toMessage` wrote a record of another schema by position.
- **Cause.** Avro's reader resolved the schemas. It compares neither logical types nor the names of records.
- **Fix.** `SchemaResolver` builds the reader, and `TypeMatcher` has the rules. See [the decision](../../decisions/avro-resolution.md). `toMessage` checks a record's schema as the codec does.
- **Replays.** None changes: a pipeline bundles `ebb-avro`, and a replay loads the jar that first ran the block. So the fix needs a rebuilt jar.
- **Test.** `SchemaPairsTest` runs 3,000 generated pairs of schemas through a topic and a deploy.
- **Cost.** None that three alternating runs on a busy machine show: a record with five strings took 316 to 363 ns to read before, and 299 to 359 ns after. A first version that decoded each string to validate it took 362 to 493 ns, against 250 to 457.
