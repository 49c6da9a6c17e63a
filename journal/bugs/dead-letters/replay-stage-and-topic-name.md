# A replay confused a stage with an output topic of the same name

- **Found by** an independent test of the operator's tools. The second release has it.
- **Symptom.** In `process("totals", ...).sinkTo("totals", ...)`, the sink's dead letter was replayed into the stage, which doubled a total. With a sink beside the stage, the stage's dead letter went to the topic.
- **Cause.** A name and a kind identify a stage, but a dead letter stored only the name.
- **Fix.** The `replay` header stores the kind, and `ReplayInputs` compares stages by identity. For a dead letter of the second release, its key and its input decide. If they fit both, it stays a dead letter with an error that says so.
- **Test.** `ReplayTargetTest`, and the deploy and replay on real processes.
- **Cost.** Two bytes per dead letter.
