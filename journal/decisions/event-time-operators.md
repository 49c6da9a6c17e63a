# Operators in event time

**Problem.** An interval join took 35 lines by hand, and scanned all of a key's records. A stage had one kind of timer, so a window could not emit early.

Only the chosen options were built. The others fell to the case that is named.

| Part | Option | Outcome |
| --- | --- | --- |
| Sorted keys | `long` keys, with a list per time | A hot key's records of one millisecond cost quadratic time. |
| | A comparator | A deploy can change it, which corrupts the tree. |
| | **Bytes whose order is derived from the key's schema** | Chosen. Composite keys work, and no user code runs in a search. |
| The store | **A B+ tree per key, whose root is the key's own entry** | Chosen, since the store cannot scan. Nodes are freed when empty, and never merged. It has no TTL. |
| The joiner | Called in the join's stage | One that throws undoes the whole record, whose replay is then late. A replayed timer may find its version gone. |
| | **A stateless stage after the join** | Chosen. A failure costs one pair. |
| Cleanup | A timer per record | About 4 µs each. A left join and a temporal join keep it, since a failed timer must affect no other. |
| | Timers rounded to a grid | All keys would fire at the same instant. |
| | **One timer per buffer, a second after its first deadline** | Chosen where nothing is emitted. It also survives a deploy with other bounds. |
| Updating windows | A field in `WindowResult` | It breaks record patterns, and changes the JSON of released pipelines. So there is `WindowUpdate`. |
| | Shared panes | Each late record would merge all panes of all its windows, and a failed timer would need its panes kept. |

## Results

[The comparison with Flink 2.2.1](../../benchmarks/peers/README.md#operators) had no difference in nine variants, with 9,100 to 46,500 outputs each, for the seeds 1, 52 and 907.
The costs are in [the earlier figures](earlier-figures.md#operators). Two keys, each with over 100,000 buffered records, cost at most 1.4 times as much per record as 100,000 keys.

## Wrong guesses and failures

- **Deduplication by arrival first used the clock of `join`,** so that a duplicate which an outage had delayed was still dropped. That clock only lags. For a join this adds pairs,
  but here it dropped records: a key every 4 s lost every second one with a period of 2 s, because a confirmation can take 5 s. It now uses the task's time.
- Windows held their watermark back only before sessions, so a join of their results by `startMs` found them all late.
- A quarter of the interval join's time with two keys was in parsing nodes, whose cells had no index. With the cells' lengths in front, one run gave 11.2 µs against 11.8 under a profiler. The machine was overloaded, so that gain is not shown.
- The hashed map's read window needed 122 waits for a cold tree with large values in random order. Four times that window stays under the test's 80.
