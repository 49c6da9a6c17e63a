# A join lost pairs while backpressure held back a blocking producer

**Found by** an independent test, on `0799647f`. Two `ebb produce` commands got the same 6,000 lines at 600 a second, a stage of one input took 6 ms per record, and `within` was 5 s.
The join emitted 1,488 and 1,833 pairs, with no error or dead letter.

**Cause.** A join's input took a producer to have caught up once its records' timestamps were current. The server stamps HTTP records, and a blocked Java producer
stamps its own late, so neither shows its backlog.

**Fix.** [A clock for each producer's send time](../../decisions/blocked-producers.md). The test is `SendTimeTrackerTest`.
