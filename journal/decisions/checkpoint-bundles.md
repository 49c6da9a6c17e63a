# One checkpoint object per worker and round

## Problem

Each task uploaded its own runs and manifest, and committed by itself. With 144 shards, the PUTs of three idle workers cost ten times
as much as the machines.

## Who deletes a shared object

A bundle's tasks move apart, and its writer may fail. Only the last option was built.

| Option | Judgment |
| --- | --- |
| Reference counts in Raft | Each commit would list its objects, the snapshot format changes, and an upload that is never committed still needs a sweep. |
| The leader marks and sweeps | One path, but an estimated 300 to 750 requests a second on the leader of 1,000 workers. Backups would need a second way to defer deletions. |
| The writer, by a rule that never becomes false | A task that has committed a later checkpoint without the bundle never needs it again. Old knowledge only delays a deletion, so any worker can take over from a fenced one. |

One small run could keep a whole bundle, so tasks copy their runs out of bundles that are three quarters garbage. They also leave other
workers' bundles, which ends the writer's polling. A run therefore has a location apart from its name.

## Result

Three workers on one shared machine, a directory store, 40,000 trucks and 5,000 positions/s. Each cell is one minute of one run. CPU is
from profiler samples in checkpoint, flush, merge and upload code, summed over the workers.

| | Shards | PUTs/s of the cluster | CPU-seconds |
| --- | --- | --- | --- |
| Per task | 24 | 15.1 | 2.9 |
| Per task | 144 | 53.7 | 8.4 |
| Bundles | 24 | 1.42 | 1.4 |
| Bundles | 144 | 1.42 | 3.5 |

The leader makes about 1.08 of the 1.42, which leaves 0.11 a worker. The CPU time still follows the shard count. Most of it writes each task's
local run file, so the next step is one local file per round.

## What failed

- **Writing the leader's position every 5 s.** `MetadataLossTest` then missed coordinators whose disks were 3 s old. It stays at 1 s.
- **At least 5 s between rounds, without exception.** In 2 of 200 simulation seeds, a task with slow records failed again before its first checkpoint,
  and kept repeating the same replay. A long replay now starts a round at once.
- **Adding the location to `RunFile` first.** Its codec is derived, so that silently changed the manifest's format. `StoredDataIT` found it.

## Cost

A round's commit waits for its slowest upload, and a task with changes cannot start a migration meanwhile.
