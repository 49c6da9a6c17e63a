# A reset dropped requests that waited for the loop

**Found by** an independent test of the [client scheduler](many-requests-fence-worker.md), which had caused it. No release has it.

**Symptom.** Producers sent records with `acks=0`, and closed with a response unread, so their kernel sent a reset. An idle worker lost 7 of 1,285 records, and a busy one 28 of 143. Nothing counted or logged them.

**Cause.** The scheduler deferred a complete request, and the same poll then read the reset. Only an orderly end of the input let such requests outlive the connection. A failure discarded the input buffer.

**Fix.** A failure of the socket now ends the input as an orderly close does, so the buffered requests start in their turn and within their limits. A worker that leaves also waits for a connection's first write while the scheduler defers it. That second part has no test.

**Rejected.** Starting the requests at once would bypass the limits that keep the heartbeats on time.

**Cost.** A reset connection holds its input until then, and no longer counts against the limit on connections.

**Test.** `ResourceLimitsTest.storesDeferredOneWayRequestsOfConnectionsThatWereReset`.
