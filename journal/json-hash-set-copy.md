# A hash set that was copied from `Set.of` had another order in each process

- **Found by** an independent test of [the fix that keeps hash orders](json-set-in-key-text.md).
- **Symptom.** A sink wrote `new HashSet<>(Set.of(...))` as JSON. After one kill, two of six tasks stopped as divergent.
- **Cause.** A bucket keeps the order of insertion, which is random for `Set.of`. `ContainerOrder` took any order of content hashes to be reproducible.
- **Fix.** In a sink's formatter, which `SinkEncoding` marks, a hash set is written in the order of a default table's buckets, and sorted within each. So is a hash map that Jackson does not sort.
  A table of default capacity without collisions keeps its text, and every table its type ID. Keys, state, handoffs and replays of earlier revisions are unchanged.
- **Rejected.** Doing so in every message: its text may be a key or select a shard, so an upgrade would hide state. Doing so in stored values: a decoded set would iterate in another order than the original,
  which [once lost timers and state](s9-json-set-order.md). A table does not show whether its order of insertion was random, so neither can be limited to such copies.
- **Remains.** Such a copy still diverges in a handoff, or if a stage before the sink formats it, as does a list that is copied from `Set.of`.
- **Test.** `JsonSinkOrderTest` and `ContainerOrderTest`. On three workers, all 600 messages had one order, and all six tasks ran after a kill.
- **Cost.** A scoped value for each record of any sink, and a copy of each hash set that a sink writes as JSON; not measured.
