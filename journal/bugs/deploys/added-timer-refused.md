# A deploy that added an earlier timer was refused as a key change

**Found by** an independent test of [the check of deferred outputs](key-change-in-deferred-output.md). Reminders after 3, 7, 14 and 30 days gained one after a day.

**Cause.** Each version fired its first four timers, so each had a key that the other lacked.

**Fix.** The next version fires its timers up to the time of the current version's last, and at least one.

**Rejected.** A larger count for both, which fails again with a periodic timer. Ignoring a mismatch while timers remain would miss each key change of a periodic one.

**Test.** `DeployTest` adds and removes an earlier timer.
