# A record was read as a subtype with another name

- **Found by** an independent test of the operator's tools.
- **Symptom.** A field of the record `Card(number)` became a sealed type with `Iban(number)`. The deploy needed no flag, and each card was read as an `Iban`. If the sealed type also had `Card`, the deploy was refused.
- **Cause.** The subtype was chosen by its fields alone, and two matches counted as none.
- **Fix.** Of several matches, the one with the record's name is taken, from feature level 5 on. A match with another name needs `--allow-loss`, and the message names it.
- **Test.** `FieldTypeDeployTest`, `FieldConversionTest.readsRecordAsTheSubtypeWithItsName`.
- **Cost.** Renaming a record in the deploy that makes it a subtype needs the flag.
