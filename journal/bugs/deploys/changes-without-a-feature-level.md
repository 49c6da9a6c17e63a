# Four changes ignored the feature level

**Found by** an independent test of a rolling upgrade from the real 0.4.0. No task could move between the releases, so a drain never ended. A replay by the later build also dropped dead letters
that 0.4.0 had released, which shifted the offsets of the following ones. None of this was released.

**Cause.** Changes after 0.4.0 were written as if that release were still open:

| Change | Effect in a mixed cluster | Fix |
| --- | --- | --- |
| A handover has the wait for a silent owner. | The other release cannot decode it. | `@Since(V5)` |
| Rows in flight to a removed lookup are no dead letters. | A replay has other offsets, and no checksum covers them. | `ReplayRules.ORPHANED_TABLE_ROWS` |
| A stall can list an unknown producer. | 0.4.0 would replay it with another hold (by reading). | It is logged from level 5 on. |
| A coordinator cannot be allocated as a worker. | The coordinators' states would differ (by reading). | It is rejected from level 5 on. |

`RollingUpgradeIT` could not notice the first: it derives its other release from this build.

**Tests.** `ReleasedFormatsIT` compares the 439 types that messages and versioned objects reach with a list printed from 0.4.0's jar. Changes of behavior have no such guard, and each has a test in
`VersionChangeTest`, `StallTrackerTest` and `ClusterStateTest`.
