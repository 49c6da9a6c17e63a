# Open: a version that adds an earlier timer is refused as a key change

**Found by** an independent test of deploys. Version 1 set timers after 3, 7, 14 and 30 days, and a `keyBy` grouped their outputs by the day. Version 2 added one after 1 day, and was refused although no output changed its key.
Release 0.4.0 accepted it. It is a regression of [the check of deferred outputs](key-change-in-deferred-output.md).

**Cause.** `KeyedOperator.traceTimers` fires only a key's first four timers. The versions' keys are then {3, 7, 14, 30} and {1, 3, 7, 14}, and neither set contains the other.

**Proposed fix.** If timers remain in either version, compare only the outputs of the timers up to the earlier of the two last fired times.

**Workaround.** `--allow-key-change`, which turns off all key checks of that deploy.

**Test.** `DeployTest.acceptsAVersionThatAddsAnEarlierTimerToFour` is expected to fail. With one timer fewer, the deploy passes.
