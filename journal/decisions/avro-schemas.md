# Avro schemas from a registry

**Problem.** User code may do no I/O, since a replay must repeat it. A user passed schemas as parameters, and a producer's compatible new schema made 6,600 records dead letters.

## Where a schema is recorded

The options were compared by reading. Only the last was built.

| Option | Verdict |
| --- | --- |
| Scan each batch for new ids at its admission, and log the schemas in the task's state | It decompresses each batch once more. It fails for a stage behind an ingress chain or a `keyBy`, and does nothing for writing. |
| Log the schemas that a block has used, with that block | No state, but about 1 kB per block and task for ever. |
| A map in Raft | Malformed records can name any number of absent ids, and each would have to be remembered, recovered and broadcast. |
| One object per schema, and a call that is undone until it is there | Chosen. The task waits as for a cold read, so the steady cost is two hash lookups, and any stage can parse. |

**Absence is the hard part.** An id that is unknown now can exist a minute later, and a replay must still produce the first run's dead letter. My first design remembered an absence for ever, which would let
one malformed record poison a future schema. An object now has the block time up to which the value is absent, and a conditional write only raises that time or sets the value.

**A wrong URL** would have blocked its tasks for good, since a deploy takes effect between blocks. A timeout would turn a registry's outage into dead letters that are late for their windows.
So a task gives up only once a later version waits for it.

## Bundled, not provided

`ebb-json` is part of the engine's jar. Doing the same for Avro would have replaced the Avro and Jackson 2 that existing pipelines bundle, since their class loader asks its parent first.
That changes what their logs replay, and Avro 1.12.2 refuses generated classes that nobody has declared trusted.

## State

Storing Avro's own encoding would need the writer's schema at each read, also in state queries and restores. The codec instead writes the engine's encoding,
and describes it with the engine's schema. Deploys then convert it with no Avro code.

My first version drove Avro's own reader and writer through adapters. A test on real processes read `"\\u0000"` from an added field: a converted object starts with the set of its added fields,
and the adapters cannot see where a record starts. A direct reader is shorter, and that set lets it apply Avro's defaults.

Nothing here has been timed yet.
