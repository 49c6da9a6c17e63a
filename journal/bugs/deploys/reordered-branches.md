# Removing or reordering a source's first keyed branch was refused

- **Found by** an independent test of deploys.
- **Symptom.** The deploy said that another stage "moves to another chain".
- **Cause.** The first `keyBy` in the order of definition joined the source's chain, wherever its state was.
- **Fix.** `StageGraph` leaves a known branch in its chain. A new one joins the source's chain only if no other branch has it, and its key fits the stored ones.
- **Later find.** An independent test found that a new branch needed `--allow-key-change` after an earlier deploy had removed another. It had joined the source's chain, and inherited that branch's handoff and sample keys. It now gets its own chain, so the removed branch can also return. `KeyProbeIT` shows it.
- **Test.** `LayoutComparisonTest`, `StageChangesIT`.
- **Cost.** The remaining branch keeps its extra handoff.
