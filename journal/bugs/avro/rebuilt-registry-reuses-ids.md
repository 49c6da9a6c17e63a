# A rebuilt registry's ids are read with the old schemas (open)

- **Found by** a check of the code against the registry's documented API.
- **Symptom.** A registry that has lost its data assigns its ids from 1 again. Inputs are then read with the wrong schema, and outputs have a wrong id.
- **Cause.** The cluster stores each answer for good, by URL and id, so that replays need no registry.
- **No fix yet.** A value has only its id. After a rebuild, old and new producers use one id for two schemas, so asking again would only misread the other half. A periodic comparison could stop the tasks, but only after some wrong values, and a replay would need the time of each answer.
- **Workaround.** Another URL has answers of its own.
- **Test.** `SchemaRegistryTest.readsAnIdThatARebuiltRegistryHasAssignedAgain`, which is expected to fail.
