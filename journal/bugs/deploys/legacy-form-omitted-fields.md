# A version that stayed in the legacy form went on losing fields

- **Found by** an independent test, and known as a limit.
- **Symptom.** A call of `toByteArray` blocked the automatic deploy. A count in a `@JsonIgnore` field then gave 1, 1, 1.
- **Cause.** That version stored only JSON.
- **Fix.** When the engine stores or sends a value, `OmittedFields` reads its JSON back. If that loses anything, it appends the binary form, with the names of its fields. Keys and the pipeline's own `toByteArray` keep their bytes. It needs feature level 5.
- **Rejected.** A dead letter for each lossy value would stop pipelines that only omit a cache. Deploying the binary form with the old `toByteArray` needs to tell the pipeline's calls from the engine's.
- **A wrong guess.** All stored values seemed to pass `SelfDescribingCodec.enableWithin`. The test of a combine's buffer showed that its groups did not.
- **Remains.** A value that the binary codec refuses, such as one with a `Runnable` field, has no exact form, and keeps only its JSON. So does a value of a mapper that writes no text. From 0.6.0 on, no version stays in that form, since the migration is refused until a deploy has ended it.
- **Test.** `OmittedFieldsTest`.
- **Cost.** In such a version, each write also parses the JSON and encodes the value twice. A count in a two-field record, in memory on a busy machine, took 1.7, 1.9 and 1.7 µs per record without that, and 2.7, 2.5 and 3.1 µs with it, in alternate runs. The class of a value with the binary form cannot be renamed: its read then throws.
