# KafkaJS and aiokafka wrap their sequence numbers differently

**Found by** reading their sources (2.2.4 and 0.10.0). After 2^31 records to one partition, their batches were refused.

**Cause.** aiokafka continues at -2^31. KafkaJS continues at 0, whatever the excess, and retries the last batch with minus its record count.

**Fix.** The gateway drops the sign bit, and numbers KafkaJS's last batch like its retry. The task accepts that batch from any position at which it wraps.
Except from KafkaJS, -1 still means "no sequence", so a batch of aiokafka that starts exactly there, after 2^32 records, is refused.

**Test.** `ProducerTableTest`.

**Cost.** None.
