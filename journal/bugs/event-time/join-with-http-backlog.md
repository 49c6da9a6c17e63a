# A join loses pairs while backpressure holds back an HTTP producer

**Found by** an independent test, on `0799647f`. It is open. Two `ebb produce` commands got the same 6,000 lines at 600 a second, and `within` was 5 s.

| Producers | A stage of one input | Pairs |
| --- | --- | --- |
| `ebb produce` | 6 ms per record | 1,488 and 1,833, with no error or dead letter |
| `ebb produce` | fast | 6,000 |
| librdkafka | 6 ms per record | 6,000 |

**Cause.** A join's input takes a producer to have caught up once its records' timestamps are current. The server dates HTTP records, so they always are.
`ServerTimestampsTest` shows that, and is expected to fail. By the same reasoning, a Java producer that blocks in `send()` is affected; that was not run.

**Proposal, not built.** After a delayed answer, advance that producer's send time by no more than the time from the answer to its next batch.
