# One request for many large states ended a worker

**Found by** a test of the limits on real processes.

**Symptom.** `POST /state` with 250 keys, each with a list of 5 MB, made the worker exit with `OutOfMemoryError`. The request should have been refused for exceeding 16 MiB.

**Cause.** The HTTP node sends all keys at once, and checks the size as the answers arrive. The worker read each state at once, and held it until the read barrier confirmed it.
The HTTP node had no budget either: each of its 128 requests could hold 16 MiB, and so could any number of responses to slow clients.

**Fix.** A worker starts no read while 16 MiB of results await the barrier, and refuses a query beyond 4,096 unanswered ones, which the HTTP node repeats. It formats no state for a connection with 32 MiB unsent.
The HTTP node counts states from their arrival until the client has them, and answers 429 beyond 32 MiB. The request now gets 400.

**Cost.** A query encodes a value state once more, to learn its size. Of 128 concurrent queries of 5 MB, two thirds got 503 after their timeout.

**Wrong guess.** The first test measured the heap that is reachable from the worker, and passed without the fix. It now counts the results that one barrier confirms.
That test was committed while it failed: `Worker.getStateReader` creates a reader, and the test took one per query, where the server has one.

**Tests.** `RetainedMemoryTest.boundsResultsOfConcurrentStateQueries` and `StateBudgetTest`.
