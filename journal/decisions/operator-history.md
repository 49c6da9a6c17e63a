# Where the history is kept

Killing the leader took the dashboard from "0.82 worker-hours, 66% of static" to "0.00, 100%", because the samples were in its
memory. The options were compared by their sizes and failure modes, and not timed.

| Option | Outcome |
| --- | --- |
| In the Raft state | 30 days have 259,200 windows that can be late, each with its cause. Every snapshot and every rejoining coordinator would carry them. |
| On each coordinator's disk | A replaced disk loses it, and a reader must merge three partial copies. |
| One object per write | Reading a day takes 8,640 requests. |
| One object per leader and hour, replaced every 10 s | Chosen. Reading a day takes about 26 requests. A crash loses up to 10 s. |

Static provisioning used to be the most workers that were allocated, so `ebb scale 20` for a minute made the whole day look
like a saving. It is now the most that the planner needed.

Retention keeps the latest 35 days that have data. Deleting by date would let one leader with a wrong clock erase everything.

## Cost per event

The history, the counters, tables and replays add work per message, block or report, and a check to each unkeyed handoff.
`bin/ebb bench fleet --warm-up 40s --duration 25s` ran with and without them in turn, on six CPUs of a busy 32-CPU machine.

| Build | Events per CPU-second |
| --- | --- |
| Without | 161,501; 153,778; 134,249 |
| With | 160,481; 135,678; 148,641 |

The means differ by 1.1% and the runs by 20%, so this shows no cost, and cannot exclude one of a few percent.
