# Spilling the inputs of a stopped task

## Problem

A task that a record had stopped was not loaded, so it refused every slice. Its senders share one outbox limit among their targets. In a stress test at
30,000 events/s they filled, and over 90% of all keys stalled after 35 s, although the task had 4 to 9% of them.

## Options

The first two were designed against the code, and not built.

| Option | Why, or why not |
| --- | --- |
| The senders queue its records in `OutputQueue` | That queue is one sequence for all targets, and decides which block a record leaves with. Each decision would need a logged input, and a sender with a queue acknowledges no producer. |
| The senders move a channel's slices to their stores | It needs no log, and also covers a divergence. But a producer's batch is acknowledged only once its records are in their keys' logs. Acknowledging on a spill lets a later record overtake it through another sender, and waiting stalls every producer behind an ingress chain. Tables have the same problem, and the target would get its senders' hours in any order. |
| **The stopped task admits and logs, and spills its own blocks** | Senders, acknowledgements, watermarks and table updates need no change. Blocks keep their order and times, so the results are those of a run without the stop. |

The sender's side was my first choice, until I read why `Ingress` waits for its marks. The third option is small because a task whose outbox is full already runs without processing:
it ends its replay early, checkpoints its backlog, moves, and takes part in a backup. A halted task is such a task, with the middle of its inbox in its store.

## Details

| Question | Answer |
| --- | --- |
| May it replay, if user code has just ended its worker? | Only blocks with checksums. The failure's report says whether it was in such a block, and then the task is not loaded. Counting a third crash instead would misjudge two late reports of one record. |
| What did that change elsewhere? | `Lookahead` ran new blocks during a repeated one, which would have blamed the replay. It now stops at the last block with checksums. |
| Who keeps the fault? | A checkpoint used to clear it. A halted task's commit says that it keeps it, which also closes the race with `ebb skip`. |
| How does it catch up without hiding an overload? | The spill may grow 16 MiB above its smallest size since the halt. |
| A block's outputs beyond its share? | They left only with empty blocks, and none comes for an hour. Spilled blocks therefore log `OutputRelease`. |
| A stopped source task? | It spills the records that other partitions forward, and refuses its own producers at once. It cannot tell a batch's keys without user code, so an acknowledgement could break their order. A producer whose buffer fills still stops for all partitions. |

## A trap

`FailingRecordIT` failed twice in its last case. The target of a move took the skip requests from the ownership record, where they stay until the next checkpoint, although the source had met them.
Two stale requests for one key looked like automatic skips that had missed, so the next stack overflow stopped the task. A move now carries only the open requests, and only overflows count as missed.

## Measured

One run on three nodes with both roles and one core each of a shared AMD EPYC virtual machine: two chains, 2,000 keys, and 30,000 events/s with 100 bytes of padding.
A record exhausted the heap in the later chain, and `ebb resume` followed 100 s later. The stress test above had another cluster size, and was not repeated on the old build.

| Figure | Result |
| --- | --- |
| Until the task had stopped | Two workers restarted, and no coordinator. Outputs were back at their rate after about 15 s. |
| Stalled keys from then on | 8%, which is the task's share. No producer was throttled. |
| Highest latency of the others, in the last 30 s | 0.2 s |
| Spill | 224,553 records in 27.9 MiB, so the limit would last 14 h |
| Catching up | Within 2 s of the command |
| History | 3,845,562 events, each once and in order |

No run has lasted an hour, or spilled more than a worker's cache. The limit itself is tested only in `InputSpillTest`.

## Acknowledging a stopped source task's batches

The refusal above stopped every producer of the topic once its buffer was full. Its premise, that a batch's keys are unknown without the failing code, holds only if the failure is before the first key.
So the report now says whether the failing call had a key. If so, `SpillKeyCheck` runs each batch up to its first keys, without effect. If all are the task's own, any later record of those keys is forwarded to this task, and queues behind the batch.
The task then spills the batch, and acknowledges it once it is durable.

| Risk | Answer |
| --- | --- |
| The real run selects another key | The batch is refused if a call has read the time or a random number, or has missed an external value. A lookup or a `combine` before the key disables the check. |
| Another record fails within the check | The check runs as a turn of the task. Its report has no key, and so disables the check. |
| An acknowledgement covers earlier batches of the task (`DuplicateBatches`) | These do not, since a batch from before the stop may have records to forward. |

In one run with two workers and 8 shards, 24,000 records for all shards were acknowledged in 0.6 s while one task was stopped. After a kill of its owner, 8,000 more and `ebb skip`, each key had its 4,000 records in order.

## What has no fix

| Case | Why |
| --- | --- |
| Later windows wait | The stopped task's records may belong to them, and only the failing code can tell. Closing them gives a wrong answer. |
| A batch with another task's key is refused | Forwarding that record now would let it overtake the same key's records in the spilled blocks, and a replay would have to run each block in two halves. |
| Senders stall after a failed replay or a divergence | The spill is part of the store, and is durable through checkpoints. That store is in the middle of a block that the log says ended otherwise, so no checkpoint of it is valid. Starting again from the last checkpoint would need all later blocks with their checksums in the spill, while the task refuses fetches of outputs that it has served. That is possible, but is a new stored format, and was not built. `StoppedTaskTest` has the case. |
