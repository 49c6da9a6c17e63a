# A list became a set without `--allow-loss`

- **Found by** an independent test of the operator's tools.
- **Symptom.** A `List` field of a `Codecs.ofRecord` became a `Set`, and its values lost their duplicates: 3 items instead of 5.
- **Cause.** Such a list is a `ListOf`, and only the comparison of two `ObjectOf`s had the rule for duplicates.
- **Fix.** `ContainerChanges` judges both. It also reports a container subclass, whose name proves nothing, and a sorted container whose elements may have no order that agrees with `equals`.
  A set whose elements lose a field is reported too.
- **Rejected.** Raising the severity within the conversion: a map's keys may have lossy changes but no others, so tasks would have merged keys, and replays would have differed. `SchemaConversion.getValueChanges` is only for deploys.
- **Test.** `FieldTypeDeployTest`.
- **Cost.** Those deploys need the flag.
