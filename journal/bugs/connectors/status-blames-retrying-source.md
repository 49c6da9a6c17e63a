# During a Kafka outage, the status advised to retire the source

**Found by** an independent test of a production setup. Retiring it would have closed windows without the backlog.

**Cause.** The advice and the health looked only at the source's silence.

**Fix.** If a connector of that source is starting or retrying, the wait names its state, and the health has its error.

**Test.** `ProgressSummaryTest.advisesToRetireASourceOnlyIfItsConnectorHasStopped`.
