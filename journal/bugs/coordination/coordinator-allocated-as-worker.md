# A coordinator was allocated as a worker

**Found by** [an independent history check](../../decisions/independent-history-check.md), with three nodes of `--roles coordinator` and a `--start-command`. The first start took 68 s longer,
and `workers` was 8 with six workers, until the coordinators restarted. The status said `a release waits: node-1 is active`.

**Cause.** The first leader selects the lowest ids that are not members. Those include the coordinators that have not joined yet, which is right if they are workers too.
The join of a node without the worker role ends its allocation. Here the two joins were committed between the selection and `AllocateWorker`. Both nodes then counted as
starting until the start timeout, and could not be released, since they were active.

**Fix.** `AllocateWorker` is rejected for a running member that is no worker, so both orders give the same state. That applies from feature level 5 on.

**Test.** `ClusterStateTest.nodeWithoutTheWorkerRoleIsNeverAllocated`.
