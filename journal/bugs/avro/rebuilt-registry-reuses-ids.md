# A rebuilt registry's ids were read with the old schemas

- **Found by** a check of the code against the registry's documented API.
- **Symptom.** A registry that has lost its data assigns its ids from 1 again. Inputs were then read with the wrong schema, and outputs had a wrong id, for good.
- **Cause.** The cluster stored each answer once, by URL and id, so that replays need no registry.

## An attempt that was reverted

In b7afee2b, each worker checked an id before its first use and then every second, and stored a different answer as a replacement. A block logged how many replacements it had seen, so replays needed no registry.
A reader tried every schema that an id had had, and made a dead letter of a value that fit several with different results. After a rebuild, 1,986 of 2,019 affected values became dead letters. The other 33 came before the next check, and were still misread.

An independent test then found that the checks harm clusters whose registry is never rebuilt:

| Trigger | With the checks | 0.4.0 |
| --- | --- | --- |
| The registry is empty for 5 s, and then has its old ids again | Ebb registered its output schema under the input's id. All 100 later inputs became dead letters, and 6 to 9 outputs had the wrong id. | No effect |
| A restart with 100 ids, and 0.5 s per request | Outputs took 48 to 58 s, since each id waited for its own check. | 8 s |
| A registry that never answers | A connection for each id and worker, above the bound of `PeerFailuresIT` | |
| A jar with the new `ebb-avro` before the feature level is raised | A node that was rolled back could not start its worker. | |

The first has a small fix: only look up an absent id, and never register it. The second and third pull in opposite directions, and need one budget of checks and waits per worker.
The change was reverted since those fixes could not have had a test of their own, and an empty or slow registry is more common than a rebuilt one.

| Option that was rejected in that design | Flaw |
| --- | --- |
| Stored answers that expire | Each renewal needs the store, so its outage would stop all tasks. |
| A time from which a replacement holds | A worker that learns of it late has already run later blocks, whose replays would diverge. |
| A count of replacements in Raft, logged when a block opens | A cluster that was down during the rebuild would misread its first values. |
| A check for each block | It puts the registry on every event's path, and must still pass values while the registry is unreachable. |

## The fix

The stored replacements, the logged counts and the reader's rules are those of the attempt. The scheduling and the registration are new.

| Flaw of the attempt | Now | Test |
| --- | --- | --- |
| It registered in an empty registry. | It registers only if its id has another schema, or the registry has a subject. | `SchemaRegistryTest.registersALostSchemaAgainOnlyOnceTheRegistryHasAnother` |
| Each id waited for its own check. | `CheckScheduler` has one budget of waits per worker: a second, which refills at 5%. 100 ids with 0.5 s per request cost under 1.2 s. | `CheckSchedulerTest` |
| A connection for each id | Two checks at a time per worker, and 20 a second per cluster | The same, and `PeerFailuresIT` |
| Rollbacks | The release that adds the API is reached by a full stop. | |

A use starts the check, so an idle id costs nothing and needs no timer. A use after an idle second waits up to 100 ms, which covers a rebuild during a pause of the input.
A value that came with a standby also waits only 100 ms, since a cold HTTP client would otherwise delay each move to a new worker.

## What is left

A value has only its id, so those of a steady input between the rebuild and the next check are still misread (`ReplacedValueTest.seesAReplacementAtOnce`, which is expected to fail).
The same holds when the registry is slower than the wait, and for the ids beyond a worker's first 20 after a restart. No real registry has been tested.
