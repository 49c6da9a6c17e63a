# `FORMAT::toByteArray` did not block the automatic deploy

- **Found by** an independent test of the operator's tools.
- **Symptom.** Keys that were digests of those bytes changed in the upgrade, and 0 of 20 repeated orders were recognized.
- **Cause.** `ByteArrayCalls` saw only invoke instructions. It also missed `encode` and `decode`, a codec class of the pipeline's own, and `Codecs.ofMap(Codecs.INT, FORMAT).toByteArray`, whose receiver it took for `Codecs.INT`.
- **Fix.** It checks method handles and all subtypes of `Codec`. It forgets a presumed receiver at each instruction that may consume it. `encode` and `decode` count if the jar creates an `Encoder` or a `Decoder`, since a custom codec that only forwards the engine's buffer is safe.
- **Test.** `FormUpgradeIT.leavesVersionToOperatorIfItsMeaningCouldChange`.
- **Cost.** More jars need their operator's deploy.
