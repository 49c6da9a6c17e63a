# Each consumer's first fetch response stayed on the heap

**Found by** a test of the limits, with thousands of light clients on real processes.

**Symptom.** 5,000 consumers that each fetched a backlog left 990 MiB of live heap, of 1,152. The budget for responses is 32 MiB. In a unit test, 40 consumers held 160 MiB, so about 250 would end a worker.

**Cause.** The action that ends a fetch session refers to the connection's first fetch exchange, which kept its encoded response of up to 4 MiB after the write.
A session beyond the limit of 100,000 partitions also kept its readers and its tables' capacity until the next request.

**Fix.** An exchange drops its frame when the channel takes it, and a closed session drops its tables. 3,000 such consumers then left 69 MiB, against 858 MiB before.

**Wrong guess.** The run's consumers never read, so the budget for unsent responses was suspected first. The kernel had accepted those responses.

**Test.** `ResourceLimitsTest.retainsNoResponseThatAConsumerHasReceived`, which measures the live heap.
