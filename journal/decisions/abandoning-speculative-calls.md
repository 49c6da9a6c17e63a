# Abandoning speculative calls

## Problem

The engine runs user code without effect in five places: the rest of a batch after a remote miss, a stalled task's queued blocks, a standby's warm-up, a new worker's warm-up, and a deploy's
trial. In each, a record can meet a state that lacks its predecessors or includes its successors. [Correct code can then loop for ever](../bugs/tasks/speculation-hangs-workers.md), and Java cannot stop a thread.

## Options

| Option | Judgment |
| --- | --- |
| Run only the first record of each key, on the state that directly precedes it | Exact for a batch. But a key with a large cold map would wait for one read at a time. A deploy on an idle cluster has no next record, and a new worker's later chains have no state at all. Not built. |
| Keep the speculative writes | A call that missed has unknown writes, so its key's later records are still wrong. |
| Run the call on a thread that can be left behind | That thread takes a core until the process ends, can fill the heap, and still holds the live store. |
| Restart the worker, and remember not to speculate | A failover for valid code |
| Let each loop read a volatile flag | It would keep the compiler from unrolling and vectorizing. Not measured. |
| **Let each loop call an empty `MutableCallSite`** | Chosen. It costs pipelines that never hang almost nothing. |

The class loader inserts the call before each backward jump, and at the start of each lambda, since a stream's loop is in the JDK. The watchdog gives the site a target when a speculative call has blocked
its worker for 2 s. The JVM then discards the compiled loops, and their next iteration throws. A real call on another thread sees the target too, and is not affected.

## The code of an abandoned call serves no real one

**Wrong guess:** that the guide's rule against state in fields made an abandonment harmless. An independent test filled a read-only static table at its first use, in 4 s. A standby's warm-up was abandoned
halfway, and after a failover half of the outputs were silently wrong. Any library can do the same.

| Option | Judgment |
| --- | --- |
| Abandon only methods that write no field and hold no monitor | A reference can come from any getter, so it is a guess. |
| Wait for the record timeout | Sound, but a minute's stall |
| **Load the version again, and let the worker's tasks fail over** | Chosen. A new worker or an idle holder has no tasks, and only loses its compiled code. Any other rejoins once per version. |

## Cost

One JVM on a loaded 32-core machine, alternately, three times each:

| | Plain | With checks |
| --- | --- | --- |
| The sum of 4,096 ints, compiled, ns | 1,654; 1,752; 1,603 | 1,751; 1,629; 1,774 |
| A scan of 512 characters, compiled, ns | 1,493; 1,473; 1,481 | 1,554; 1,369; 1,451 |
| The sum's first 5,000 calls, ns each | 10,108; 8,999; 6,193 | 51,957; 11,662; 18,657 |
| Loading and verifying all 2,725 classes of Saxon, and 1,967 of Guava, ms, once | 2,649; 731 | 4,025; 979 |

So compiled code is as fast, and a new worker's interpreter is slower in tight loops. Built-in pipelines are not rewritten. A cold task runs as before, unless its code has failed in a speculation:
then its reads no longer overlap. That throughput was not measured. 8,944 classes of six libraries passed the verifier after the rewrite.

## Limits

- A loop within one method of the JDK, or in a method of over 16 KiB, has no check. The record timeout then applies as to a real call.
- A deploy's comparison of keys has [longer timeouts](../bugs/deploys/key-comparison-ends-worker.md).
