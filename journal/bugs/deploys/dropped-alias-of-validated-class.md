# A dropped alias passed unnoticed if the class rejected all samples

- **Found by** an independent test of the operator's tools.
- **Symptom.** In an upgraded cluster, one deploy renamed a field with `@JsonAlias`, and the next dropped the alias without a flag. 10 of 10 balances were read as 0.
- **Cause.** `LegacySamples` compared what both versions read from generated JSON. With no sample left, a timeout, or a writer that no longer loaded, it reported nothing.
- **Fix.** In those cases, and if a subtype may lack samples, `JsonBinding` compares the declarations. Each stored name that the current version reads needs a reader in the next, unless its field is removed. All of Jackson's annotations but aliases must stay.
- **Rejected.** Flagging any change of such a class: the rename with an alias is right, and documented.
- **Test.** `FormUpgradeIT.reportsFieldThatJacksonNoLongerReads`.
- **Cost.** A harmless change of such a class's annotations needs `--allow-loss`.
