# The cost of timers and joins

**Problem.** An interval join cost 12 to 17 µs a record, ten times a value's update. Its profile is flat: about 25 store operations a record, and 30% of the time in waits for memory.

The stages of `ebb bench records` ran in one thread, two builds at the same time on one CPU. Each figure is the ratio of CPU time to the step before.

| Step | `interval_join` | `temporal_join` | `timer` | `sliding` | `deduplicate` |
| --- | --- | --- | --- | --- | --- |
| A key's timers are differences in a padded cell, so most changes overwrite it. The cell bounds the paged timers, so no absent page is searched. Keys are encoded once per call, and compared by words. | 0.90 | 0.82 | 0.89 | | |
| A hint loads a key's whole entry, not three lines. A timer's firing writes its row once. | 1.00 | | 0.91 | 0.90 | 0.88 |

Real clusters have not confirmed the interval join's gain. With 0.5.0 and `f8f4a8b9` on the same CPUs at once, it took 12.7 and 12.7 µs in one pair, and 23.5 and 11.0 in another, which a third job disturbed. One pair of the temporal join took 9.9 and 8.7.

The earlier form of a key's timers is still read. The new one starts with a count that the earlier one cannot have.

## Rejected

**One timer per key for a left join,** which sets the next when it fires, gave 0.88. But the replay of one failed timer would then retry the later ones too, and a timer's origin, and so an idempotency key, would depend on the order of arrival.

## What is left

Timers take about a third of the left join's time, and its two sorted maps most of the rest. Each step of `TimeBuffer` descends its tree twice and encodes up to four keys. Operations of the engine that descend once would save about 11%, estimated from the profile.
