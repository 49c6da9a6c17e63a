# A test of stored data failed on a port in use

**Found by** a run of `.ci/run`: `ExactValuesIT` could not listen on port 13793.

**Cause.** An archived cluster keeps its coordinators' ports, which lie in the range from which concurrent jobs choose theirs. The job that had taken it was not identified.

**Fix.** `tools/run-tests` reserves the ports of all archives before its first job. `mvn verify` runs those tests one at a time.

**Test.** None of its own. The reservations were seen with `ss` during a run.

**Cost.** None in the product: only the test runner changed.

**It recurred** for a new cluster, in `ReshardedProducersIT`. The port's other user was again not identified. By reading, any cluster that a test stops and resumes has the same gap, since its reservations end with its first supervisor.
`StoredPorts` now takes them over at each stop.
