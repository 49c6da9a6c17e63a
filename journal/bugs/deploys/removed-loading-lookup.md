# Removing a `lookUp` during its table's load took the records that it held

**Found by** an independent test of the operator's tools. A deploy added a `lookUp`, and the next renamed it or rolled back. 43 to 58 acknowledged records became dead letters, and no change named the stage.

**Cause.** `LookupOperator` holds records while its copy loads, but the layout called it stateless and not buffering.

**Fix.** A `lookUp` whose copy began after its table is a buffering stage in the outline. Its removal needs `--allow-loss`, and no stage may move across it. Its records are replayable once a version has it again.
The command computes the outlines of the running version anew, so this covers the versions that 0.4.0 has deployed.

I considered refusing only while the load runs. The tasks report the load, but not the records that they still release after it.

**Test.** `LoadingLookupDeployTest`.

**Cost.** Such a `lookUp` needs the flag even long after its load, as a `combine` without pending records does.
