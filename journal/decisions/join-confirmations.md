# A join evicts by confirmation

**Problem.** A join kept each record for `within` of the task's time. A 10 s pause of one worker lost about a sixth of the
pairs in 2 of 10 runs, silently, with a `within` of 2 s: one side had expired when the other was delivered.

The options were compared by what they get wrong. None was timed.

| Option | What goes wrong |
| --- | --- |
| Join by event time | It needs `trackEventTime`, and records that arrive together with distant timestamps no longer pair. |
| Stop the join's clock during a detected outage | Detection takes time, and misses a cut link or a slow stage in between. |
| Expire by the task's time, but at most 1 s ahead of the confirmations | Exact without faults, but the first second of each fault counts, so a short `within` still loses pairs. |
| Put the send time in each record, and compare at pairing | It changes the handoff's format, and a held-back producer's send time is known only by its own clock. |
| Evict a record once both inputs have confirmed its deadline | Chosen. It errs only toward more pairs, which a filter can remove. |

The confirmations are the [watermarks'](watermark-exchange.md). A path that leads only to a join carries no event time,
or the wait for idle partitions would stretch `within` by the idle timeout.

The records keep their lists and deadlines, so stored state needs no conversion. Their wakeups have a second queue, which follows
the confirmed time. A wakeup of an earlier release moves there when it is due.

**A case that the first design missed.** A window's task that resumes after a pause gets current confirmations before it may
close its windows. Passing those on let a later join evict the other side first. A stage now holds its confirmed time while an advance is a candidate.

**Cost.** State grows for as long as an input is held back, also by a stopped connector, and all that arrives meanwhile pairs.
The joins of one chain share the queue, so each waits for the inputs of all.
