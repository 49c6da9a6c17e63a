# Old output

**Problem.** Output records are part of their task's store, and stay for seven days by default. The planner counted them against the disks, so by calculation a week of the fleet's alerts would have held 44 workers at all hours.
Each move also had the new owner and the standby download all of them.

| Option | Verdict |
| --- | --- |
| A store of its own for output segments, as in Kafka's tiered storage | It needs its own checkpoints, backups, resharding and garbage collection. Not built. |
| A field in each run's record | Standbys would know it too, but earlier runs would lack it. Not built. |
| The task names its output tables, and each run's 64 samples tell their share | Built. It needs no new format, since runs are sorted by table first. A standby learns the tables from its cuts. |

The footprint omits that share. A large run that is mostly output gets no further copies, and is the first to leave a filling disk. Small runs have the latest output, which consumers need during an outage of the store, so they are copied as before.

**Check.** A stateless pipeline wrote six million records, or 940 MB, on workers with disks of 620 MB. It had kept a second worker for them, and now ran on one throughout (one run each).

**What remains.** A move still loads the index of every run: by calculation 60 MB for 100 GB of output. Expired output is removed by a merge, which rewrites the rest. An output table with a number above 127 counts as state.
