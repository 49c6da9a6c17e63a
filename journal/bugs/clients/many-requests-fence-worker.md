# Many requests at once silenced a worker

**Found by** a test of the limits, with thousands of light clients on real processes.

**Symptom.** 3,000 producers each sent one compressed batch of 9 MB. The worker sent no heartbeat for 13 s, and was fenced.

**Cause.** One poll returns every readable connection, and the gateway handled all their requests before any timer ran. The budgets bound memory, but a refused batch has been decoded already, and a metadata response costs time per partition.

**Fix.** `ClientScheduler` lets the clients use the loop for 50 ms, and then makes them wait for the next poll. The same run had no fencing.

**Failed.** Ordering the waiting clients by the cost of their previous request does not help, since the costly request follows a cheap one. New clients got no metadata for 35 s. Each API now has a queue, and the queues get equal time.

**Cost.** Two clock readings per request, and one more poll for each 50 ms of requests.

**Tests.** `ResourceLimitsTest.yieldsTheLoopToTheWorkerAmidManySlowRequests` and `answersOtherApisAmidManySlowRequests`.
