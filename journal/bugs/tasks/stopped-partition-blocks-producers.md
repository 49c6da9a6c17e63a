# A stopped source task blocked its topic's producers

**Found by** the design of the spill, which listed it as a limit.

**Symptom.** The task's partition refused every batch. A producer's buffer filled with them, and it then sent to no partition.

**Cause.** An acknowledgement must wait until a batch's records are with their keys' tasks, and the stopped task ran no code to find those keys.

**Fix.** If the failure was after the first key, the task [finds the keys without effect](../../decisions/spilling-a-stopped-task.md#acknowledging-a-stopped-source-tasks-batches), and spills a batch whose keys are all its own.

**Cost.** Those batches are parsed twice. A failure's report has a new field, so this needs feature level 5.

**Test.** `StoppedTaskTest`. Its earlier case required that the partition acknowledges nothing. That now holds for a failure before the key, and the other case requires exactly the batches of the task's own keys.
