# Many requests at once silenced a worker

**Found by** a test of the limits, with thousands of light clients on real processes.

**Symptom.** 3,000 producers each sent one compressed batch of 9 MB. The worker sent no heartbeat for 13 s, and was fenced.

**Cause.** One poll returns every readable connection, and the gateway handled all their requests before any timer ran. The budgets bound memory, but a refused batch has been decoded already, and a metadata response costs time per partition.

**Fix.** `ClientScheduler` lets the clients use the loop for 50 ms, and then makes them wait for the next poll. The same run had no fencing.

**Failed.** Ordering the waiting clients by the cost of their previous request does not help, since the costly request follows a cheap one. New clients got no metadata for 35 s. Each API now has a queue, and the queues get equal time.

**Cost.** Two clock readings per request, and one more poll for each 50 ms of requests. A request that waits also suspends and resumes its socket's reads.
3,000 producers with requests of two records saturated one worker, alternately without and with the scheduler and the [limits on input buffers](waiting-producers-fill-direct-memory.md), while other tests shared the CPUs:

| Round | Before, requests/s | After |
| --- | --- | --- |
| 1 | 27,700 | 23,100 |
| 2 | 23,800 | 21,300 |
| 3 | 23,100 | 20,900 |

That is 10 to 17% less, and the cause was not profiled. 64 producers, which their acknowledgements paced, were equally fast in both.

**Tests.** `ResourceLimitsTest.yieldsTheLoopToTheWorkerAmidManySlowRequests` and `answersOtherApisAmidManySlowRequests`.
