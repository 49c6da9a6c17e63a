# A caught wait for a schema failed valid records

- **Found by** an independent test of the connectors and formats.
- **Symptom.** With `readValue` within `catch (Throwable)` or a `CompletableFuture`, 60 of 60 valid records took the fallback or became dead letters, and the registry got no request.
- **Cause.** The wait is an `Error` that passes through the function. [Reads of state](../storage/caught-cold-read.md) noted it for the operator, but external values did not, and only keyed stages and lookups checked the note.
- **Fix.** Every stage's loop throws the noted miss. The miss also ends the run of calls, so a stateless loop needs no check per record. A sink, a table and `trackEventTime` check before their effects.
- **Replays.** `CAUGHT_EXTERNAL_MISSES`. Such a block's result depended on the worker's cache, so its replay still diverges if another stage has loaded the value since.
- **Tests.** `ExternalMissTest`, `ReplayedLogIT`.
- **Cost.** Two field reads per run of 32 calls, and one per call of those three stages.
