# Outside calls

**Problem.** A call of another service took 36 lines, two topics and a process. A function cannot make it, since a replay must repeat its outputs.

`mapAsync` has two halves. `AsyncOperator` is deterministic: it stores records, and emits logged results. `CallDispatcher` runs only on a running owner, reads the
stored records of durable blocks, and makes the calls. So whatever merely runs blocks, such as a replay, a standby or a restore, cannot call.

Only the chosen options were built.

| Part | Option | Outcome |
| --- | --- | --- |
| Requests | Keyed state | A new owner cannot list it. |
| | One slot per running call | A slot would also be taken during two commits: about 700 calls a second at a capacity of 100, computed. |
| | **The queue of `HeldRecords`, with gaps** | Chosen. Resharding, conversion and removed stages already work for it. |
| Order | Store early results until their predecessors arrive | Deploys would have to convert results too. |
| | **The dispatcher releases each key's results in order** | Chosen. The log then has the order. |
| A deploy | **Ignore the results of another version, and call again** | Chosen. Calls are at least once anyway. |
| Backpressure | Stop processing at the limit | The results are behind the unprocessed blocks: a deadlock. |
| | **Stop admission, and open blocks for results regardless** | Chosen. The stage queues its capacity plus half a second of calls. |

## Cost

`ebb bench records --stage async`, one worker, one run each on an overloaded machine.

| Build | CPU per record |
| --- | --- |
| Each record is encoded and converted as a dead letter, with its schema | 148 and 216 µs |
| A constant header per input, with the id and the key beside it | 21 µs |

A later profile showed that 60% of the rest was a thread switch for each call, which must leave the event loop since the function may block.
`CallThreads` now has one thread run the queued calls in turn, and adds threads only while calls block.

| Build, in turn on a busy machine, all answers correct | CPU per record, three runs |
| --- | --- |
| 0.5.0 | 11.3; 12.9; 16.6 µs |
| `f8f4a8b9`, with `CallThreads` | 5.9; 6.6; 10.0 µs |

The first pair had given 17.9 and 5.8 µs, which overstated the gain. With both clusters on the same CPUs at once, they took 23.2 and 14.9.

Virtual threads were rejected. A worker on one CPU has one carrier, which a function that computes, or blocks in native code, would keep from all other calls.

## Wrong guesses and failures

Tests on real clusters found three bugs that the simulation had passed.

- **Without keys,** results kept the order of their task. After a restore with another shard count, nothing says which partition gets a pending record's successors, and they overtook it. The stage now needs a key.
- Resharding merged the queues by watermark. The first entry also limits the confirmed time, so a later join evicted the partner of an older entry behind it. Each entry now gets the minimum of those after it.
- Results preceded a block's overdue timers and expiry, so a later stage read state that had expired.

A planted bug that calls before the block is durable failed at the ninth seed of `OperatorWorkload`, by a changed idempotency key.
