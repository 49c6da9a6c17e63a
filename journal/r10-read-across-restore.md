# R10: `ebb consume` skipped records across a restore

**Found by** an independent test of leads. It skipped 20 of 30 records without an error.

**Cause.** It kept the old cluster's offsets, and a worker waits for an offset beyond its end.

**Fix.** A page names its cluster, and the commands send that id back. Another id gets 409. So does an offset beyond the end in a request without an id, once the coordinators confirm that the owner is not fenced.
A Kafka consumer that assigns its partitions itself is not covered: its fetch has nothing from the old cluster. Truncation detection would need leader epochs that rise across restores.

**Test.** `TopicReaderTest`, `RestoredClientsIT`.

**Cost.** Not measured.
