# KafkaJS can report success for a send that it did not transmit

**Found by** an independent test of restores. Under connection resets, 40 records of successful calls were absent, once. It did not repeat, so the cause below is from reading.

**Cause.** If `removeBroker` replaces the seed broker during `refreshMetadata`, KafkaJS 2.2.4 can give the leader's object another id. A send then finds no topics
for that id, and transmits an empty request. A response without a partition error counts as success.

**Fix.** Such a request gets "outcome unknown" for a partition of the topic with the empty name. A send without messages transmits no request.

**Test.** `KafkaJsProtocolTest`. With the id overwritten by a script, the real client's send succeeded before the fix and stored nothing; it now fails.

**Cost.** The application must replace that producer.
