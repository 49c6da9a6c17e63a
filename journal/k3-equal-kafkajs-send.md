# An equal KafkaJS send is taken for a retry

The documents listed it, and an independent test of the clients reproduced it. A `send()` fails although it was stored. The same
producer's next `send()` of equal records is acknowledged, and adds nothing.

## No server can fix it

Compare two runs in which a stored attempt gets no response. In one, `sendMessages.js` retries. In the other, it gives up, and the
application sends equal records. Both subtract the attempt's records from the sequence counter, and encode the next request from
scratch, with the same producer id, epoch, sequence number and records, and the current time. No field tells the runs apart.

- Storing that request duplicates every retry.
- "Outcome unknown" fails a send at every failover.
- Acknowledging it leaves the acknowledged records stored once. The failed send then counts as not stored, which its error allows.

Ebb does the last. The records keep the timestamps of the failed send. That also holds for timestamps that the application has set,
since the request does not mark them. Likewise, of two concurrent sends that differ only in timestamps, both may get those of the first.

`KafkaJsProtocolTest.delaysOtherSendsUntilTheStoredOneIsRetried` has the request that both runs send.

## Recognizing KafkaJS

KafkaJS sends no software name, so [its versions and leader epoch](forwarded-producers.md) are the only signs. The client id is the
application's choice.
