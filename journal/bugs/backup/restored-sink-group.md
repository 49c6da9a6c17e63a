# A restored sink's former group blocked retention

**Found by** an independent test of the operator's tools. After a restore, the resumed sink copied 5,000 records, and a retention of 2 s deleted none in 20 s.

**Cause.** A sink's group has its cluster's id. The restored group stayed active for seven days, and nothing could commit to it.

**Fix.** Among the groups of sinks between the same two topics, only the one that was updated last holds back retention. The former group
thus protects its records until the sink has resumed. Deleting it was rejected: that needs the `administer` right, which a sink lacks.

**Test.** `CatalogTest.groupOfASinkHoldsBackRetentionUntilItsSuccessorCommits`.

**Cost.** The former group is still listed.
