# A fenced worker changed topic settings and groups

**Found by** an independent test of the clients. A retention of 1 s timed out at a paused worker, succeeded at another, and was set back to 7 days. When the fenced worker continued, it submitted
its copy, and retention deleted all 200 records. A returning worker also expired the members of groups that had long moved, if those had stored nothing since.

**Cause.** The leader took a change of the catalog from any session, and a topic's settings have no revision.

**Fix.** The leader rejects such a change from a fenced incarnation. It does so before Raft, so coordinators of 0.4.0 agree. A worker that a slow call blocks is not fenced, and could be as late.
So from feature level 5 on, the HTTP node sends a setting straight to the leader, like the other requests of an operator.

**Test.** `RetentionTest.ignoresASettingThatAFencedWorkerSubmitsAfterItsPause`.
