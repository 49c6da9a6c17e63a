# The dead letter of a failed `keyBy` was replayed into another branch

- **Found by** an independent test of [the previous fix](replay-after-added-keyed-stage.md), which caused it. No release had it.
- **Symptom.** In `payments.map("fee", ...).union(payments)`, both dead letters of a payment went to `fee`. The fee was booked twice, and the payment never.
- **Cause.** `ReplayInputs` followed every input upstream before it compared names. Both branches then had the same name and key, and it took the first.
- **Fix.** A direct input with the stored name wins. Otherwise the search passes only stages that were first deployed after the failed one, and refuses candidates that enter different stages.
- **Test.** Three cases in `ReplayInputsTest`, and the deploy and replay on real processes.
- **Cost.** None outside replays. A refused record stays a replayable dead letter.
