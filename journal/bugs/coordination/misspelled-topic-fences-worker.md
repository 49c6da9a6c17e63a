# One record for a misspelled topic fenced a healthy worker

**Found by** an independent test of the core. A producer wrote for 8 s, and then sent one record to a topic that does not exist. A worker was quarantined for 30 s, as one that no client reaches.

**Cause.** That verdict needs a worker's clients to fall silent, and a client to ask the others for metadata again and again. The load's end gave the first sign, and the lookups of the unknown topic the second.

**Fix.** A lookup counts only if its response refuses nothing. That also covers a consumer that waits for its topic, and a transactional producer.

**Rejected.** Trusting a worker whose client connections are open and owe no response: behind a cut path they look the same.

**Cost.** A client that names an unknown topic cannot reveal an unreachable worker.

**Test.** `CoordinatorLookupTest.reportsNoLookupThatNamesAnUnknownTopic`.

**Later.** A client that polled the metadata of known topics still gave both signs. [Probes of the client's path](load-fenced-healthy-workers.md) ended that.
