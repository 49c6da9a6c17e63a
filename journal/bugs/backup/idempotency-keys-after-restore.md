# A restore repeated outside calls with other idempotency keys

**Found by** an independent test of the operator's tools. A backup was taken while records waited before a `mapAsync` stage. The service got 399 to 475 of 600 orders under two keys.

**Cause.** The key named the block that admitted the record. A slice in flight at the cut gets another block in the restored cluster.

**Fix.** From level 5 on, a record on its way to such a stage has a [`RecordOrigin`](../../decisions/record-origins.md), which is its key.

**Test.** `AsyncCallTest` and `IdempotencyKeyTest`.

**Cost.** A handoff on a path to a `mapAsync` stage has 18 more bytes, and is routed and read singly. A keyed stage on that path encodes each output once more.

`ebb bench records` ran twice on each build, alternately, on four CPUs of an overloaded machine. The later build also has the repeated table loads and `StageInput`.
The runs cannot resolve a few percent. The cost of a handoff with an origin was not measured by itself.

| CPU per record | Before | After |
|---|---|---|
| `--stage digest` | 1.39 and 1.24 µs | 1.43 and 1.34 µs |
| `--stage async` | 13.6 and 12.2 µs | 12.5 and 11.3 µs |
