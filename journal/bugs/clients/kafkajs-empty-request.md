# KafkaJS can report success for a send that it did not transmit

**Found by** an independent test of restores. Under connection resets, 40 records of successful calls were absent, once.

**Cause.** If `removeBroker` replaces the seed broker during `refreshMetadata`, KafkaJS 2.2.4 can give the leader's object another id. A send then finds no topics
for that id, and transmits an empty request. A response without a partition error counts as success.

**Fix.** Such a request gets "outcome unknown" for a partition of the topic with the empty name. A send without messages transmits no request.

**Rejected, from reading.** The object keeps the wrong id after a retriable error or a closed connection, so all retries would be empty. Metadata without broker 1
would make the client correct the id, but a send could then release a lock that it does not hold, and two sends would share the sequence counter.

**Tests.** `KafkaJsProtocolTest`, and `ProducersIT`, whose script causes the race in the real client by delaying one request and closing one socket. Without the fix, 10 of 10 runs
lost an acknowledged record.

**Cost.** The application must replace that producer. With `acks: 0`, it reads no response, and gets no error.
