# `ebb drain` failed during an election

- **Found by** an independent test of the operator's commands.
- **Symptom.** The command exited with code 1 while the coordinators had no leader, long before its `--timeout`.
- **Cause.** It retried neither its request nor its status polls. `ebb deploy` did not retry its first request either.
- **Fix.** Both use `RequestRetrier`, which took over the deploy's loop. If a retry is refused because an earlier attempt was committed,
  as for `--cancel`, the node's state decides. A `--url` at which nothing listens fails after one retry.
- **First attempt.** Without that retry, a lost first response failed the drain, as an independent test showed.
- **Test.** `ElectionRetryTest`.
- **Cost.** Without a quorum, both commands wait for `--timeout`.
