# A client that ignores internal topics could not produce

**Found by** a comparison with public reports. Each `send()` of @platformatic/kafka 2.12 crashed.

**Cause.** An input was marked as internal, for patterns to skip it, also in the answer to a request that named it.

**Fix.** Only the list of all topics has that mark. That client was not run again.

**Test.** `FetchProtocolTest.marksAnInputAsInternalOnlyInTheListOfAllTopics`.
