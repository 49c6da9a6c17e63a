# Four regressions of the exact Avro conversion

**Found by** an independent test that ran the same pairs of schemas on 0.4.0 and on the new resolver. None was released. The generated pairs had none of these shapes.

| Input | Effect | Cause | Fix |
| --- | --- | --- | --- |
| State that 0.4.0 converts lazily from `Card` to `[CreditCard, Cash]` | Unreadable from level 5 on | Branches matched only by name, and that replaced the match by fields. | Without any matching branch, the earlier comparison applies. |
| A renamed field whose old name another field has taken | The value went to the other field. | Names preceded aliases, against Avro's specification. | The alias wins if the writer lacks its field. |
| A string with the logical type `decimal` | A dead letter | The rule for decimals ignored the annotated type. | It applies only to bytes. |
| A `ByteBuffer` in a string field | Its `toString` was the output. | `java-class` was supported by converting every object. | Only a schema with that property does so. |

A first fix of the union asked whether either side is a record, and missed a reference to one.

**Tests.** Four methods of `SchemaPairsTest`.
