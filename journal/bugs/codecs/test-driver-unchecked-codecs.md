# `TestDriver` did not check the codecs of tables and of `mapAsync`

- **Found by** an independent test of the operators, by reading.
- **Symptom.** A test passed although such a codec dropped a trailing space.
- **Cause.** `CheckedStages` checked what functions emit, and these two stages encode their values themselves.
- **Fix.** It wraps both codecs. A lossy result of a call becomes a dead letter that names the codec, which fails the test.
- **Test.** `TestDriverTest`.
