# KafkaJS could store a `sendBatch()` twice

**Found by** reading `sendMessages.js` of KafkaJS 2.2.4.

**Cause.** A call looks up its broker once per topic, and sends the whole request to each broker object that it got. If another call
replaces the address of [broker 1](n1-kafkajs-concurrent-sends.md) while a lookup connects, there are two objects. The copy has later sequence numbers,
and so looks like a second call with equal records.

**Fix.** Storing such a request may duplicate records, and acknowledging it may lose them, so `KafkaJsRepeats` answers "outcome unknown". It examines only
requests to several topics in a connection's first minute. One fails if its batches equal the producer's last ones, or if it equals an
earlier request on a connection that is not the producer's first.

The first version compared only the batches whose partitions were new to the connection. An independent test of restores found that a call with
a unique record and an unchanged one then failed after a SIGTERM. All batches must match.

**Test.** `KafkaJsRepeatsTest`.

**Cost.** A producer that repeats all batches of a `sendBatch()` on purpose gets one error per distinct content in the minute after a reconnect.

## What remains

- Both requests arrive on the producer's first connection. Failing the second would fail equal calls without any fault.
- They arrive on different connections, and another send to one of their partitions comes between them. A closed connection also replaces the broker object.
  An independent test with 120 producers, concurrent calls and resets every 0.6 s had 255 of 194,413 records twice, and none with one topic per call.
  A fix needs a longer history of each producer's requests in the task, and would fail more equal calls. It was not tried.
