# KafkaJS could store a `sendBatch()` twice

**Found by** reading `sendMessages.js` of KafkaJS 2.2.4.

**Cause.** A call looks up its broker once per topic, and sends the whole request to each broker object that it got. If another call
replaces the object of [broker 1](n1-kafkajs-concurrent-sends.md) while a lookup connects, after a closed connection or a new address, there are two objects. The copy has later sequence numbers,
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
- They arrive on different connections, and another send to one of their partitions comes between them.

An independent test with 120 producers, concurrent calls and resets every 0.6 s had 255 of 194,413 records twice, and none with one topic per call.
Two runs of 100 s with a trace of each attempt had 23 calls stored twice. Each had consecutive attempts on two broker objects, of which one was acknowledged
and one lost its connection. The retry followed other calls, through an object that had no response yet.

The server may never receive the failed attempt. It then sees A, a reconnect, B and A, with consecutive sequence numbers. An application that sends A twice causes the
same requests. So acknowledging without storing can lose records, and each rule that fails more copies also fails more legitimate calls.

| Option | Result |
|---|---|
| Repeat a copy's error until its connection's next request confirms it (commit "Repeat the unconfirmed error for a KafkaJS copy") | Removed. It passed its unit tests, but one run each had 14 calls twice with it, and 9 without. It can also fail a further legitimate call. |
| Compare with all of the producer's requests of the last minute | Not built. It would cover the 23 calls, and fail any call that recurs across a reconnect. |
| Refuse requests through a replaced object, which the correlation id suggests | Not built. The retry is a copy if the current object is replaced too. |
| List the leader's address under id 0 as well, so that `removeBroker` deletes that entry | Not built. Adding it again can overwrite the leader's id, which [fails every send](kafkajs-empty-request.md). |

An exact fix belongs in `sendMessages.js`: it must track responses by partition instead of by broker object.
