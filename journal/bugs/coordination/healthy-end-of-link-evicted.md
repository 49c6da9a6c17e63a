# The healthy end of a broken link was evicted

**Found by** a run of 133 workers on VMs. Eight seconds after a partition of four workers had healed, another worker was fenced for 30 s, as cut off from one of the four.

**Cause.** That link was still broken. Probes on new connections failed in both directions, as they did on one more link, and both recovered together, a minute after the cut began. With one broken link at each end, the higher node id was evicted.
The first guess, an old connection in TCP's backoff, was wrong, since each probe opens its own.

**Fix.** Among equals, the node that has failed last is evicted. It is the likelier cause, and has the fewest tasks. A new leader does not know the earlier failures.

**Test.** `GrayFailureTest.evictsTheEndOfABrokenLinkThatHasFailedBefore`.
