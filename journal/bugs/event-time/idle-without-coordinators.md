# Without coordinators, a silent partition kept windows open

**Found by** the simulation: 15 of 4,000 seeds, such as 94002566, missed the last windows during an outage of all coordinators.

**Cause.** Since the [fix for outages of input tasks](input-task-outage.md), idle time counted only while a leader confirmed that those tasks run.

**Failed attempt.** The simulation's check was changed to expect those windows only after the outage. That weakened a promise, and was undone.

**Fix.** After 2 s without a leader's answer, a worker with watermarks asks the owners of the source tasks which of them run (`InputSurvey`).

**Test.** `WatermarkStallTest.tellsASilentPartitionFromAnOutageWithoutCoordinators`, which failed before.

**Cost.** Only during such an outage: a connection from that worker to each owner, with two queries a second. Partitions turn idle up to 4 s later at its start.
