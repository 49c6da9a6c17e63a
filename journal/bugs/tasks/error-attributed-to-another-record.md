# An `Error` was attributed to another record

**Found by** `FaultyCallbackTest`, in which each codec, selector, merger and formatter fails for one value, around a migration, a deploy and a replay.

**How it showed.** A codec threw an `UnsatisfiedLinkError` for one record of a batch. The stopped task named another record. `ebb skip` then made that valid record a dead letter, or had no effect.

**Cause.** Some code runs a record's callbacks outside that record's call: `BatchKeys` encodes all keys of a batch, `OutputPort` samples sizes, and `KeyedOperator` takes hash codes for prefetching.
Each ignored exceptions, but passed an `Error` on to the call in progress. `ParsePrefix` had the same clause, and has no test for it.

**Fix.** The encoders ignore every failure but an `OutOfMemoryError`, so the record fails in its own call. The prefetch names the record whose key it hashes.

**Test.** Four cases of `FaultyCallbackTest` failed without the fix. It skips each reported record, and then requires all others in the output.

**Cost.** Not measured. A timer whose key cannot be decoded still stops its task until a deploy repairs the codec.
