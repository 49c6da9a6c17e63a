# A record that looped for ever ended its worker's process

**Found by** a fault campaign, and [known as a limit](k12-failures-that-end-nodes.md).

**Cause.** A JVM cannot stop a thread. But the loops of a pipeline's jar have since got the [checks that end a speculative call](../../decisions/abandoning-speculative-calls.md).

**Fix.** At the record timeout, the watchdog commits its report and then abandons the call. The worker loads the code again and rejoins, and its log replica keeps running. If the call has met no check 2 s later, the process ends as before.
No block of an instance with an abandoned call finishes, since the call may have caught the error and returned a wrong result.

**Cost.** That worker no longer overlaps the version's remote reads, which a restart used to allow again.

**Test.** `FailingRecordIT`.

## What remains

These were judged by reading, and not built.

| Case | Considered | Why not |
| --- | --- | --- |
| The worker's other tasks fail over | Keep them on the old instance of the code | They share its static fields, which the call may have left half built. |
| A call blocks within the JDK | Interrupt the loop's thread | That ends no socket read or regular expression, and closes any file channel that the engine uses next. |
| A call fills the heap | Abandon it too | The heap fills faster than the report commits, and a static field may keep the memory. Any thread can then get the error. |
| A slow call delays its worker's tasks | Run the others on a second thread | A task's turn has the worker's whole state engine, and other calls would run concurrently in the same instance. |
| Windows wait for a stopped task | Let them close | They would lack that task's records, which is a wrong answer. |
| A stopped input partition refuses records | Spill and acknowledge them | A later record of the same key could then overtake them through another partition, and their keys are unknown without the failing code. |
