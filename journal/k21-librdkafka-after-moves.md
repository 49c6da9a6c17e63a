# K21: librdkafka resumes late after a migration

**Found by** an independent test of the planner. With the defaults of librdkafka 2.0.2 and 600 records/s, `ebb scale` alternated between two and three workers.
The slowest record took 1.2 to 6.6 s. The clients' debug logs and the library's source show four waits:

| Wait | Cause | State |
| --- | --- | --- |
| Up to 10 s | A Metadata request is pending when a released worker exits. The client retries it there for 60 s, and its reconnect backoff grows to 10 s. A new worker with the same id inherits that, although its address differs. | fixed |
| 1,000 ms, in about half of the first moves to a new worker | The producer learns the new leader while a retry to the old one is in flight. The new leader's thread finds the partition blocked, has no connection yet, and sleeps. The retry's response does not wake it. | open |
| 500 ms | `fetch.error.backoff.ms`, after the old owner's redirect | open |
| 250 ms, for the producer and for the consumer | The client's delay before it requests metadata | open |

**Fix.** `ebb local` and Kubernetes leave a released id unused for 90 s. Commands still get the lowest free id, since theirs may name a fixed set of machines.
A new leader does not delay the ids of workers that its predecessor started: it repeats all earlier releases, so the ids would grow with every election.

**Test.** `LaunchingProvisionerTest.avoidsIdOfWorkerThatWasJustReleased`.

**Cost.** The highest id can exceed the worker count by the workers released in 90 s.

**Why the rest is open.** A client learns of a move only through an error, and each of those waits follows that error inside the client.
These were considered, and not built:

| Option | Objection |
| --- | --- |
| Commit at once after a redirect, so that retries are briefly in flight | Commits are at least 33 ms apart, so the race only becomes rarer. |
| Report no leader first, so that the retries end | It adds a second metadata delay of 250 to 500 ms to every move. |
| Close the connection, which refreshes the metadata at once | It interrupts the other partitions, and the reconnect backoff doubles with each move. |
| Name the new owner as the preferred read replica | The client backs off if it does not know that worker, or the replica has changed within a minute. |
| Never reuse an id | The client keeps a thread for every id that it has seen. |
