# Memory is bounded per worker

An independent test of limits filled a worker's heap in six ways. In each, something was bounded per task, call or partition, and a worker has up to thousands of those.
[The architecture](../../docs/internals/architecture.md#memory) lists the budgets that resulted.

## Reused buffers

| Option | Judgment |
| --- | --- |
| Shrink in `Encoder.clear` | The last large value stays until the next use, which an idle task never has. |
| One buffer per thread | A lookup on each access, and a map's cached bucket would no longer survive another handle's use. |
| Trim each buffer in its owner | Dozens of methods, which is how most were forgotten. A list of all buffers would keep the handles of states with computed names. |
| A buffer reports its first large array | Chosen. Only the path that grows has a check, and a release visits only the large buffers. |

The release follows each step, and not each block, since any number of tasks can wait in the middle of a block.

## Missed reads

A transaction is repeated until all its reads hit, so it may need any amount, and no fixed budget is enough for it. Dropping its bytes for another task could repeat for ever.
So one store at a time may exceed the budget, and the others wait. A read within a store's share never waits, so an outage of the object store does not block small local reads.

A query polls and never commits. An explicit end would have needed a call in each reader, and must not drop what the task's own call waits for. So the budget tells the two apart by their rollbacks and waits, and takes a query's bytes back when it needs them.

## Recoveries

Admitting a fixed number of recoveries can deadlock: a replaying task waits for room in its outbox, and so for the recovery of its target. Therefore only the records of runnable tasks count.
A blocked task still holds one read of its own records, and that is not bounded per worker.

## Cost

`DataPathBenchmark` ran alternately before and after, on four CPUs of a busy machine. These are the means of each run's last three reports. An event allocates about 1,440 bytes in both.

| Round | Before, ns per event | After |
| --- | --- | --- |
| 1 | 2,122 | 2,144 |
| 2 | 2,526 | 2,428 |
| 3 | 2,496 | 2,421 |

The difference is within the noise. Cold reads, recoveries and values of over 4 KiB, whose buffers each batch now allocates again, were not timed.
