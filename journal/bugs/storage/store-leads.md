# Three faults of the object store's clients

**Found by** reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Every ranged read failed on a server that sends status 206 in chunks. | The absent `Content-Length` was unboxed. | `Content-Range` identifies such a response. | `S3ResponsesTest` |
| A worker that started while a directory store was not mounted exited with code 2. | Every `IOException` of the start counted as a wrong option. | It waits, and logs why every 10 s. A mistyped directory now waits too. | `ObjectStoreIT` |
| In an outage, each fetch of cold records polled every 5 ms without end, also after its client had left. | The retry had no timeout. | After 20 s it gives an error that clients retry. | `ColdFetchTest` |

**Cost.** A worker with a mistyped `--store` directory waits instead of exiting, and a cold fetch reads the clock. Speed was not measured.

## A test that depended on the schedule

The timeout's clock read changed the simulation's schedule, `OutputQueueTest` failed, and these fixes were reverted once.
That test waited for the first output, and then required that no burst be acknowledged. But a task's outputs are queued behind its own burst, so
both happen when the first queue has drained, in either order. Of 12 seeds, the acknowledgement came first in two with the clock read, and in none without it.
In the three traced seeds it always followed the delivery of all 400 records.

The test now applies each event at two moments: when all three bursts are queued and none is acknowledged, and at the first output.
