# The rollback of a JSON class with an alias was refused

- **Found by** an independent test of recent fixes.
- **Symptom.** After a deploy from `Order(amount)` to `Payment(@JsonAlias("amount") cents)`, no flag accepted the first jar.
- **Cause.** [The check of a replaced class](../codecs/replaced-json-class.md) used only the later class's aliases.
- **Fix.** It matches fields by the aliases of either class. The rollback needs `--allow-loss`, since `Order` does not read `cents`.
- **Test.** `FormatReplacementIT`.
- **Cost.** None.
