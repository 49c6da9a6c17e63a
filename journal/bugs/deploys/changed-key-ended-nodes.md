# The stop at a split or changed key ended processes

- **Found by** an independent test of [that stop](../codecs/json-key-order.md), before its release.
- **Symptom.** With six affected tasks, one request caused 14 exits on 3 nodes, and repeated loss of the quorum.
- **Cause.** The engine throws `ChangedKeyError`, so its stack trace looked like a failure of the engine. Each task was also retried once.
- **Fix.** `CallFailure` treats it like the output limit: the task stops at once, and the process stays. That covers `SplitKeyCheck` and `LegacyTimeCheck`.
  In a rerun, the six tasks stopped, no process ended, and a deploy resumed them.
- **Test.** `CallFailureTest.stopsOnlyTaskAtChangedKey` fails without the fix.
- **Cost.** None.
