# All producers without an id were one producer

**Found by** an independent test of the clients. A feed that was 30 s behind lost every record to lateness once a current producer started, if neither had a producer id. That held for HTTP, KafkaJS and librdkafka.

**Cause.** The watermark tells such senders apart by their batches' session, and no path set it: removing a producer id also removed the session, HTTP used the batch's index, and a forwarding worker
numbered all connections' batches under one id of its own.

**Fix.** The session stays with the batch, HTTP derives it from the connection's addresses, and a forwarder takes an id for each connection. The log's format and its replay are unchanged.

**Cost.** A short-lived connection with `acks=0` now leaves a producer position, like a short-lived idempotent producer. A delayed feed without an id that opens a connection for each batch never has a second batch, so it holds no watermark.

**Tests.** `ProduceProtocolTest` and `TopicWriterTest.makesEachConnectionWithoutAProducerIdASender`, and `ForwardingQueueTest`.
