# A deploy missed a state's name from a builder in a field

**Found by** an independent test of the comparison of name expressions. A helper appended `"sales-"` to a `StringBuilder` in a field, and the next version appended `"revenue-"`. The deploy needed no flag, and all counts restarted.
0.4.0 refuses it, and the regression was not released.

**Cause.** To keep the order of appends, the interpreter replaced the builder in the method's stack and locals. A later read of the field saw none of them.

**Fix.** An append to a field's builder is also an input of that field. A builder that is passed to another method, a `StringJoiner` and a record's `toString` are still missed, as in 0.4.0.

**Test.** `CreatedStatesTest.reportsNameThatABuilderInAFieldForms`.
