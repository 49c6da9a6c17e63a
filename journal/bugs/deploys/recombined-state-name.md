# A state's name could change if it kept its constants

- **Found by** an independent test, and known as a limit.
- **Symptom.** `"sales".concat(currency)` became `currency.concat("sales")` without a flag, and 6 of 6 counts restarted.
- **Cause.** A deploy compared only the set of constants that flow into the name of a descriptor that a call creates.
- **Fix.** `ValueFlow` keeps each operation with its operands, and `CreatedStates` compares whole expressions. That also shows another number, another field of the record, or an added `toUpperCase`.
- **Rejected.** Comparing each operation with only its direct operands: it misses two parts that swap within a nested concatenation.
- **A failed attempt.** Unrolling cyclic flows to a depth of 32 did not end within minutes in one test. An operation whose result reaches its own operands now stands for those operands.
  That test still had 3,477 expressions from 1,759 operations, since calls are matched by their signatures. Above 200 operations, a name therefore has only its constants, as before.
- **Remains.** A changed condition that selects between two names, and a changed value in the record. Both need the equivalence of programs.
- **Test.** `CreatedStatesTest`.
- **Cost.** Any rewrite of such an expression needs `--allow-loss`, even if it gives the same names.
