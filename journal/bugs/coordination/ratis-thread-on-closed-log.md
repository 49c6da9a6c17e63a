# A Ratis thread that read the closed log ended the leader's process

- **Found by** an independent test of disk faults under load.
- **Symptom.** With a full disk and about 140 metadata writes per second, the leader exited in 2 of 4 trials.
- **Cause.** Ratis closes the log after a leader's failed append. A pending commit update then throws on its own thread, and any uncaught exception halts a node.
  [The earlier fix](failed-raft-log-on-leader.md) covered only Ebb's reads.
- **Fix.** Each Ratis server has a `RatisThreadGroup`. Once the log has failed or is closed, an exception of a Ratis thread restarts Raft. Any other exception, and any `Error`, still halts the process.
- **Failed attempt.** Requiring that the thread belongs directly to that group: Ratis creates a child group.
- **Test.** `RatisDiskFaultTest.exceptionOfARatisThreadIsFatalOnlyWhileTheLogIsOpen`. On real processes, none of 9 trials ended a process, and one of them logged that exception.
- **Cost.** None.
