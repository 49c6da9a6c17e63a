# The standby pool was unused after a coordinator had become a worker

**Found by** an independent test of the coordinators. Two of five were removed, and restarted as standbys. `ebb scale 4` left two workers, with both standbys idle.

**Cause.** The provisioners got a copy of the coordinators at the process's start. The pool waited for five of them to join, and a start command never ran for those ids.

**Fix.** Both ask Raft for its present members.

**Tests.** `CoordinatorChangesTest.standbyPoolWaitsOnlyForThePresentCoordinators`, and `LaunchingProvisionerTest.startsTheIdOfARemovedCoordinator`.
