# A deploy's comparison of keys ended workers on correct code

**Found by** reading, as a remainder of [the speculation's hangs](../tasks/speculation-hangs-workers.md).

**Cause.** The comparison repeats a record on a state that includes it. Code that relies on its order can then loop, and those calls could not be abandoned, so the record timeout ended the process and refused the deploy.

**Fix.** Both versions' calls can be abandoned.

| Version | Timeout | Then |
| --- | --- | --- |
| Current | 2 s, plus ten times the worker's longest real call. A fixed 2 s would make all workers fail over for a call that is only slow. | The worker loads the code again and rejoins. Its next comparison omits that chain, as it omits a record that throws. |
| Next | 2 s less than the record timeout | It is refused, since nothing tells that from a real hang. No process ends. |

A chain that selects no keys is omitted at once if a speculation of its version has hung before.

**Rejected.** A third instance of the pipeline, which could be thrown away without a failover. Each deploy would then need the memory of its static tables three times, for the sake of a rare loop.

**Cost.** Such code makes a worker's tasks fail over once per deploy. The keys that the looping chain selects are compared only by the command's checks.

**Test.** `WarmUpIT.survivesWarmUpsAndDeploysOfCodeThatNeedsItsOrder`.
