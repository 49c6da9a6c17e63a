# Cheap maps, TTLs, windows and timers

## Problem

Against a plain value, a sliding window cost 20 times as much, a map with a TTL 28, a tumbling window 7.5 and a timer 5.6. A mapping with a TTL was
three entries and later three tombstones. Its deletion preceded a block's records, so 18.5 million expiring keys delayed acknowledgements by 184 s.
[The first design](event-time-and-ttl.md#ttl) had chosen that to keep reads free and `size()` exact.

## Options

Only the chosen ones were built. The others fell to the case that is named.

| Part | Option | Outcome |
| --- | --- | --- |
| Expiry | Delete with a budget per block | Reads must then check deadlines anyway, and each entry still costs two cold reads. |
| | The deadline in the key's row | The store drops whole entries, so a row with one permanent value would keep the expired ones for good. |
| | **A deadline at the start of each entry, checked at reads and dropped at merges** | Chosen. The cache, the changelog and the resharder carry it without knowing. |
| Map | One entry if small, else the old slots | Two forms for good, and large maps would still block input. |
| | A log of keys in the order of their writes | Overwrites leave holes. One hot key makes `getKeys` as slow as all writes of a TTL, and compaction is a pause. |
| | **Linear hashing, whose one-bucket case is the small map** | Chosen. A split or merge follows how full the written bucket is, since the true size changes without writes. |
| `size()` with a TTL | Scan the buckets | `put` and then `size` would be quadratic for a hot key. |
| | Count at the first `size()` | A state query would have to write. |
| | **Scan up to 32 buckets, and count deadlines in a radix tree beyond** | Chosen. A passing deadline needs no write. |
| Sliding windows | Panes in two new value states, as in the prototype | All older panes are one value, of up to 1,000 aggregates, and open windows need a migration. |
| | **Panes in the same map as before** | Chosen. A tumbling window is its own pane, and an old sliding window is one more aggregate to merge. |
| Timers | A larger array in the row | 100 timers are 800 bytes to copy at each call, and the order of ties would change. |
| | **Pages of 4,096 ms beyond the row's six** | Chosen, with wakeups that are added once per batch and fire about 250 at a time. |

Old and new forms have different tables, and a handle reads both. So nothing is migrated: an old entry stays until it expires, is removed, or is written with a TTL.

## Results

`bin/ebb bench records --stage STAGE --warm-up 30s -- --memory 1g`, 100,000 keys, one worker on one CPU of a shared AMD EPYC VM. Every verdict was correct.
The other CPUs were overloaded, and equal code differed by up to 2x, so only the large ratios are certain. Each figure is one run, in CPU-µs per record.

| Stage | Before the rows were updated in place, 20 s of warm-up | Just before this change | After | Against a plain value | Target |
| --- | --- | --- | --- | --- | --- |
| `digest`, a plain value | 1.19 | 0.83 | 0.89; 0.84 | | |
| `tumbling` | 5.80 | 2.53 | 1.81 | 2.1 | 2.5 |
| `sliding` | 25.2 | 16.1 | 2.93 | 3.4 | 3 |
| `timer` | 7.45 | 10.5 | 4.13 | 4.8 | 2.5 |
| `ttl_map` | 20.1 | 11.5 | 3.40 | 3.9 | 5 |
| `ttl_list`, as in a join | | 9.95 | 3.07 | 3.6 | |

The columns "just before" and "after" ran in turn, except for `ttl_map`. Each stage uses one mechanism, except that panes and small maps were timed only together.
Memory, recovery time and the delay of acknowledgements were not measured; `StateCostTest` shows that expiry accesses no entry. Two steps within the change, under a profiler and also with the new rows in between:

| Step | Before; after |
| --- | --- |
| Reuse a map's last read within a call | `tumbling` 3.51; 2.64 |
| Add wakeups once per batch | `timer` 5.74; 4.07 |

What remains is mostly waits for memory. A random mapping of a large map is three dependent cache misses, which only `prefetchState` can overlap.
The timer stage makes two calls per record, and setting a timer is a quarter of its time. The compiler took a fifth of the CPU from about 15 to 35 s of load.

### Paged timers

Firing a paged timer decoded the key's six other timers twice, encoded them once, read its page twice and read the clock twice. The count of paged
timers now leads the cell, whose rest is decoded on demand. A wakeup that has fired its timer reads nothing more, the clock is read every 32 calls,
and a written or absent entry starts no read-ahead. These were built together.

| `bench records`, 30 s of warm-up and 15 s, on a busy machine | CPU-µs per record |
| --- | --- |
| `timer` before, in turn with the next row | 4.13; 5.68; 3.73 |
| `timer` after | 3.19; 4.07; 3.79 |
| `digest` after | 0.83; 0.77 |
| `sliding` after, one run | 2.03 |

Two pairs gained a quarter and one nothing. A timer costs 4.0 to 5.1 times a plain value, so its target of 2.5 is still missed.
The sliding window's 2.5 is one run, and one under a profiler on an overloaded machine took 6.3 µs before these changes.

## Costs

- A key that is absent from a cold map now costs a read of its bucket. A Bloom filter used to answer.
- An expired mapping or element stays on disk until its bucket's last deadline, up to one TTL longer.
- A merger that throws on two panes fails a window, and not a record. The engine tells the function, which sets the next window's timer and keeps the panes for the replay.
  Without that, one failure would silently end the key's later windows.

## Wrong guesses and failures

- One clock per task is not enough after a change of the shard count. The earliest old time shows a list whose chunks a later shard has dropped, and the latest one
  loses pairs of a lagging join. Each key keeps its old shard's time, as it does its watermark.
- Telling the store about a new table at the end of the block looked harmless. With a small cache, the first block's runs had no deadlines, and an idle task kept
  3 MB of 3 MB. Runs from a resharding had the same fault. `ExpiredStateTest` found both.
- A set of exact deadlines would wake an idle task precisely, but takes an entry per block: 26 million for a TTL of 30 days. The clock keeps about 64 periods instead.
- Predicting a timer's page by the key's last one left 13% of the time in cache misses. A hint at the previous batch's page replaced it, and one run shows no gain: 4.07 against 4.13 µs.
- Nexmark's windowed queries were expected to gain as the stages did. In q5, operators are a quarter of the CPU time. The rest is mostly the log, the network and the compiler.
  Ebb makes 1.3 times Flink's events per CPU-second, against a goal of 3. Dropping unread fields before `trackEventTime`, so that the log could omit them, gave 193,000 and then 203,000.
