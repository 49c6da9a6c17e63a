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
