# A lost machine counted as a killed process, so a new producer's records were late

**Found by** an independent test of the core. The network answered packets to the lost machine with "host unreachable". A producer with default timeouts waited 60 s for it, and its 574 records were late.

**Cause.** The new owner took every probe that closed within a second for a refusal, and so waited only 12 s. Only a refusal shows that the host has reset its clients' connections.

**Fix.** A connection reports whether it has failed to open for another reason than a refusal, such as a missing route or an unknown name. The failed owner then counts as silent.

**Test.** `NettyNetworkTest.tellsAnUnreachableHostFromARefusal`.
