# Timers that an earlier release missed blocked a JSON key

- **Found by** an independent test of upgrades with [sets in keys](json-key-order.md).
- **Symptom.** After the upgrade, 0 of 20 new timers fired if the earlier release had missed a timer of their key. A `Set.of` key with one value and such a timer under another order
  stopped its task, and after the deploy 11 of 20 keys ignored the value.
- **Cause.** Earlier releases dropped a wakeup whose decoded set had another order. The row still listed it, so no later timer got one. That row also counted as state, and could be selected first.
- **Fix.** During the scan of keys, `TimerRepair` enqueues each listed wakeup that precedes the whole queue, also those of overflow timers. The missed timers fire once, late. An intact store gets no write.
  A key with a random order prefers an encoding with values, and a row that only lists wakeups does not stop the task. A pending timer under another order still does, since it would not see the value.
- **Open.** An independent test of this fix found that a timer under two orders fires twice, and that one fires which was deleted under another order. Such a deletion left no trace.
  Removing the duplicate was not tried (`firesMissedTimerOnceIfTwoOrdersHaveIt`, expected to fail). The fix stays, since without it no later timer of these keys fires.
- **Rejected.** Deleting the missed timers: each must fire once.
- **Test.** `StoredKeysTest.firesMissedAndNewTimersOnce` and the three `continuesOnlyValue` tests fail without the fix.
- **Cost.** The scan also decodes timers and reads the overflow tables. A key with several possible encodings reads each keyed table once per encoding and batch. Not measured.
