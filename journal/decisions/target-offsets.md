# When a target and a sink's group disagree

**Problem.** The preparation, the takeover and the restore each compared the two by a rule of their own, and took an absent offset for 0 or for a first start.

A group has only offsets that the target has confirmed, so a target with less has lost something. `TargetOffsets` now decides for all three:

| The target's offset is | It may still have the records | Result |
|---|---|---|
| At least the group's | | Continue there. |
| Lower, in a database | No, since a rollback takes both | Continue there. |
| Lower, in Kafka | Yes, since they are in other partitions | Needs `--allow-duplicates`. |
| Missing | Yes, if only the offsets were dropped | Needs `--allow-duplicates`. |

| Rejected option | Reason |
|---|---|
| Continue at the group's offset | It skips everything if the target is a new one, and it can be a second old. |
| Do so with `--allow-loss` | Sinks run with that option to pass rejected records, and would then skip their history silently. |

**Cost.** A move to an empty database needs `--allow-duplicates`, or `remove` first.

`SinkLaneTest` runs 40 seeds each of a target that rolls back, one that loses offsets alone, and one with slow writes, while workers move, pause and die.
