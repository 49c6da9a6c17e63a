# All producers without an id were one producer

**Found by** an independent test of the clients. A feed that was 30 s behind lost every record to lateness once a current producer started, if neither had a producer id. That held for HTTP, KafkaJS and librdkafka.

**Cause.** The watermark tells such senders apart by their batches' session, and no path set it: removing a producer id also removed the session, HTTP used the batch's index, and a forwarding worker
numbered all connections' batches under one id of its own.

**Fix.** The session stays with the batch, HTTP derives it from the connection's addresses, and a forwarder takes an id for each connection. The log's format and its replay are unchanged.

**Cost.** A short-lived connection with `acks=0` now leaves a producer position, like a short-lived idempotent producer. A delayed Kafka feed without an id that opens a connection for each batch never has a second batch, so it holds no watermark.

**Two regressions,** which a further independent test found. An HTTP feed with a connection per request lost its records, so a connection's first request now counts for its host.
And each reconnect of a delayed feed stopped all windows for up to the idle timeout, since its earlier connection was awaited as a [feed that sends rarely](delayed-feed-that-sends-rarely.md). That wait now needs a producer id.

**Tests.** `ProduceProtocolTest` and `TopicWriterTest.makesEachConnectionWithoutAProducerIdASender`, `ForwardingQueueTest`, `ConnectionHashTest`, and `PartitionWatermarkTest.followsADelayedFeedWithoutAnIdToItsNextConnection`.
