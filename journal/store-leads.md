# Three faults of the object store's clients

**Found by** reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Every ranged read failed on a server that sends status 206 in chunks. | The absent `Content-Length` was unboxed. | `Content-Range` identifies such a response. | `S3ResponsesTest` |
| A worker that started while a directory store was not mounted exited with code 2. | Every `IOException` of the start counted as a wrong option. | It waits, and logs why every 10 s. A mistyped directory now waits too. | `ObjectStoreIT` |
| In an outage, each fetch of cold records polled every 5 ms without end, also after its client had left. | The retry had no timeout. | After 20 s it gives an error that clients retry. | `ColdFetchTest` |
