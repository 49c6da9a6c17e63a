# A deploy changed the keys of a timer's or a combine's outputs without a flag

- **Found by** an independent test, and known as a limit.
- **Symptom.** 6 of 6 counts restarted after `onTimer`, or a `map` after a `combine`, began to change the case of a name.
- **Cause.** The workers' trial undoes each call, so no timer fired and no buffer was flushed.
- **Fix.** In that trial, the key's first four timers of each kind fire within the record's call, if a `keyBy` follows. A combine emits the record, merged with a copy. A task drops its sample when it skips a call, since the trial could fire the skipped timer.
- **Test.** `DeployTest.refusesAVersionThatChangesTheKeysOfDeferredOutputs`.
- **Cost.** One more field read per record of a combine. During a deploy, `onTimer` is called early, without effect.

## Records that no check has seen

A version may differ for only one input, which has been deleted or is yet to come. To find it, a check would have to decide whether two programs are equivalent. `DeployTest` still shows that case.

| Considered | Why not |
| --- | --- |
| Require the flag for any changed code before a `keyBy` | It is sound, but nearly every deploy would need the flag, which turns off the checks that work. |
| Run the earlier version beside the new one for good | It doubles the work, and can only stop records after the deploy. |
| Run whole stages on generated records | Those have the jar's constants, and so reach the branches that exit, loop or call a service. |
| Follow a record into the next task's stages | The sender's sample may hold the record that has stopped that task, so the deploy that repairs it would end workers. |
