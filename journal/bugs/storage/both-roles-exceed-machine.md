# A node with both roles could need more than its 4 GiB

**Found by** a test of the limits, by adding up resident sizes. No node with both roles was run against a memory limit.

**Symptom.** A worker's JVM reached 1.5 GiB under many clients. A coordinator's reached 0.95 GiB under state queries, 1.2 GiB with 32 MiB of consumer groups, and 1.3 GiB with 32,500 tasks. The default state cache of 1.25 GiB brings that to 3.7 to 4.05 GiB, without the kernel.

**Cause.** The default `--memory` allowed for one JVM, and such a node has two.

**Fix.** It subtracts another 1 GiB there.

**Cost.** On 4 GiB, such a node's default cache falls from 1.25 to 0.75 GiB. `--memory` overrides that.

**Test.** `OptionsTest.leavesMemoryForTheCoordinatorOfANodeWithBothRoles`, which came with the function that it tests.
