# The dead letter of a failed `keyBy` was replayed into another branch

- **Found by** an independent test of [the previous fix](replay-after-added-keyed-stage.md), which caused it. No release had it.
- **Symptom.** In `payments.map("fee", ...).union(payments)`, both dead letters of a payment went to `fee`. The fee was booked twice, and the payment never.
- **Cause.** `ReplayInputs` followed every input upstream before it compared names. Both branches then had the same name and key, and it took the first.
- **Fix.** A direct input with the stored name wins. Otherwise the search stops at the stages that read the same output at the failure, which the dead letter now lists.
  Candidates that enter different stages are refused.
- **First attempt.** Stopping at stages that were first deployed before the failed one missed a branch that was added before the failure, and refused a stage that a rollback restores.
  The dead letters of earlier releases have no list, so they keep that rule, and pass only stages of the failed one's chain.
- **Test.** Seven cases in `ReplayInputsTest`, and the deploy and replay on real processes.
- **Cost.** A few stage names after the `replay` header's earlier fields, if a `keyBy` failed. A refused record stays a replayable dead letter.
