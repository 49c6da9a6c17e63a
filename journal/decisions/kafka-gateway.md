# The Kafka gateway

Statements about the Java client come from the source of `kafka-clients` 4.4.0.

## Following a migration

A partition has no leader for some tens of milliseconds, and the latency limit is 300 ms. Answering
`NOT_LEADER_OR_FOLLOWER` at once goes badly in three ways. The fixes are tested for their behaviour;
their gain in latency has not been measured.

| Client behaviour | Choice | Rejected |
|---|---|---|
| The producer skips its backoff (100 ms, doubling) only if the leader epoch has risen. | Hold the response until another worker is the leader, for at most 100 ms. | A longer hold. Responses are ordered, so it also delays the connection's other partitions, and during a replay it gains nothing. |
| The consumer has no backoff after a fetch error, so it would spin on the old leader. | Treat the partition as idle, poll it every 5 ms, and answer once there is a newer leader. | |
| The consumer has one fetch in flight per worker. A long poll on the new owner keeps the moved partition waiting for up to 500 ms. | For a second after a worker's partitions change, its long polls end within 50 ms. | Capping every wait, which costs idle consumers requests all day. |

Telling "another worker" from "this one" needs the worker's node id, so `serve` takes it. Fetched
batches carry no leader epoch: offsets are never truncated, and an epoch would only make the consumer
try to validate its position after each move.

## Rejecting a batch for good

After a permanent error, the Java producer raises its epoch and renumbers the partition's batches that
are still unacknowledged. If an earlier one was logged but answered with a retriable error, as in a
migration, it would be stored twice. The client retries a batch only when all earlier ones have
completed. So the gateway answers the first attempt with a retriable error, remembers the header, and
gives the permanent error on the second. A batch whose header cannot be parsed has no identity to
remember, and fails at once.

The first version answered an oversized batch with `MESSAGE_TOO_LARGE`, as Kafka does. The test of that
case hung until the delivery timeout. The client sizes a buffer by an upper bound for the large record,
a tiny record fits into the slack, and each split yields the same two-record batch again.
`RECORD_LIST_TOO_LARGE` fails the batch instead. The tiny record fails with it, visibly.

Reading an input topic gives `TOPIC_AUTHORIZATION_FAILED`. `INVALID_TOPIC_EXCEPTION` would describe it
better, but the consumer retries every other ListOffsets error until it times out.

## Memory

A request reserves its size when its prefix is read, in arrival order. Counting bytes as they arrive
could deadlock, with the whole budget spent on partial requests. Responses have a separate budget that
only shrinks fetches, so a stalled consumer cannot block producers. Netty's `ByteToMessageDecoder` is
not used for framing, because it keeps reading while it has produced no message, even with auto-read off.

## Decoding batches

`MemoryRecords` took 120 ns a record with lz4 in the design-time measurements. The aim was 40 ns.
`KafkaBatchDecoder` parses the compression frames itself, calls the libraries block by block into a
reused buffer, copies the result once, and returns views of that copy.

The table gives thread CPU time in ns per record, as the median and range of seven alternating rounds.
Records are about 140 bytes of JSON with random numbers, which lz4 halves. It is one run of a simple
loop, not JMH, on a shared AMD EPYC virtual machine with a load average of 17 on 32 cores. Each lz4 and
uncompressed case ran twice, and both passes are shown, because noise is as large as some differences.
The `MemoryRecords` side reuses its buffers and builds no `Message`, which favours it.

| Compression, records per batch | `KafkaBatchDecoder` | `MemoryRecords` | The lz4 call alone |
|---|---|---|---|
| none, 10 | 96 (85-117); 28 (20-34) | 170; 59 | |
| none, 100 | 29 (23-88); 66 (44-77) | 44; 114 | |
| none, 1,000 | 29 (26-33); 41 (25-44) | 39; 80 | |
| lz4, 10 | 149 (116-189); 143 (117-162) | 248; 236 | 141; 65 |
| lz4, 100 | 96 (89-156); 102 (99-106) | 147; 159 | 53; 57 |
| lz4, 1,000 | 130 (126-135); 102 (100-119) | 206; 157 | 96; 55 |
| zstd, 10 | 838 (823-861) | 2,736 | |
| zstd, 100 | 430 (427-439) | 695 | |
| zstd, 1,000 | 341 (328-356) | 438 | |

The decoder takes about 0.6 times as long as `MemoryRecords` for lz4 and uncompressed batches.
Uncompressed batches meet the aim in the quieter passes. lz4 misses it: the native decompressor alone
takes 55 ns on this data, and the library's pure Java one took 169 to 383 ns. An earlier, noisier run
gave 139 to 204 ns for lz4, 364 to 399 ns for snappy (`MemoryRecords`: 505 to 572) and 741 to 1,463 ns
for gzip, which still uses the JDK's stream and gains nothing. Not tried: decompressing into an array of
estimated size, which would save the copy but not the zeroing.
