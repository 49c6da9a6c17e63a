# Rolling deploys

A task's outputs leave before its checkpoint, so a replay must run the code that wrote the log. A deploy must also pause no key
for 1 s. [docs/guide/upgrades.md](../../docs/guide/upgrades.md) describes the result.

## Where a task changes version

| Option | Assessment |
|---|---|
| At a committed checkpoint, as first designed | The task must hold its outputs during an upload and a Raft commit, which puts the object store and the coordinators on the path of an event. A version that crashes on a logged input would also be the only one allowed to replay it. Not built. |
| At a block that names the version | No pause, but the same trap: the block that crashed stays bound to the faulty version. Not built. |
| The block's *checksums* name the version | Chosen. No output leaves before its checksums are durable, so a block without them may run under any version. A rollback thus processes the very inputs that crashed. |

A checkpoint still follows each upgrade. It is what counts as progress in the metadata, so "complete" means that no replay
needs the old code.

Two rules keep the mixed cluster simple. Version numbers only rise, also in a rollback. And a task upgrades before it admits a
slice of a later version. So only a later version ever reads an earlier one's bytes. The second rule would stall a task whose
worker is still loading, which is why a version takes effect only when all workers have confirmed it. The confirmations are Raft
commands, so an election needs no code of its own.

## Schemas

| Option | Assessment |
|---|---|
| Field tags in each value, as in Protobuf | Costs bytes and time on every record, for a rare event. Not built. |
| Rewriting the state at the upgrade | Takes time in proportion to the state, and makes a rollback lossy. Not built. |
| One table per schema | No byte per value, but a missing map entry costs a lookup per schema. Not built. |
| One byte per stored value, and the version once per slice | Chosen. An earlier value is transcoded from bytes to bytes, and then decoded by the ordinary codec. |

The byte is the version that introduced the schema, and not an index into a task's own list. It therefore means the same in all
tasks, and a restore into other shards copies values unchanged.

Encoding and decoding a small record at a megamorphic call site took 28.4, 26.6 and 26.7 ns without the byte, and 27.9, 27.3 and
42.1 ns with it (three alternated JVMs each, on a busy machine). Its effect on the whole pipeline was not measured.

A trap: by names alone, any record converts to any other, with every field removed and added. So a record's class may be renamed
only if its fields stay the same.

## The pause is compilation

The switch itself waits for nothing, but a new class loader means interpreted code. The guess was that upgrading one task a
second would let the first task compile the chain for the others. It did not suffice: with four source tasks on a worker, one task
is a quarter of its load. Workers now run recent blocks through the candidate without effect, at a quarter of the time, before
they confirm it. That run also finds a missing class before it can crash a worker.

Each row is one run of `bin/ebb bench fleet --fault N:deploy` at 200,000 positions a second, with three one-core workers and one core
for the generator, on a shared AMD EPYC virtual machine. All answers were correct. Both figures cover the whole run, in which
windows without a rollout reached a maximum of up to 701 ms.

| Order | Warm-up | Deploys | Slowest alert | Worst p99 of 10 s |
|---|---|---|---|---|
| 1 | no | 2 | 1,013 ms | 645 ms |
| 2 | yes | 2 | 431 ms | 383 ms |
| 3 | no | 1 | 797 ms | 531 ms |
| 4 | yes | 1 | 313 ms | 205 ms |
| 5 | no | 1 | 923 ms | 548 ms |
| 6 | yes | 1 | 412 ms | 351 ms |
| 7, on two workers | yes | 1 | 361 ms | 244 ms |

An earlier run without the warm-up showed 2,277 ms. There `ebb deploy` shared the generator's core at equal priority, and the
generator fell 1,728 ms behind its schedule. The benchmark now runs the command at the lowest priority, which stretches a deploy
from 15 s to between 26 and 45 s. Deploys on saturated workers, and with more state than the cache holds, were not measured.

## What the simulation catches

| Planted bug | Result |
|---|---|
| A replay uses the current version | Caught by the second seed. |
| A later version's slice joins a block that has begun | Caught by the 288th seed. Few simulated blocks begin before they are sealed. |
| An upgraded task does not repeat its watermarks | Not caught in 75 s of seeds. `DeployTest` has a case with an idle partition, which fails with this bug. |

## Limits that were accepted

- Chain numbers are both identities and a topological order, which the planner relies on. So a new chain cannot feed an older one.
- The tasks of a removed chain stay, as they hold output records and receive the slices that were in flight.
- Nothing deletes the state of a removed stage, earlier jars, or the parts of an upload that was interrupted.

## A field that returns

A value was converted directly from the schema that wrote it. After a rollback and a second deploy, a key that was not written in between
therefore got the removed field back, and a key that was written did not.

- Converting through every schema in the task's history fails for a task that did not use the state during the rollback. It would also erase fields that
  release 0.1.0 wrote after such a deploy, since those values have the older tag.
- Instead, the deploy that restores a field adds a *projection* to the layout, through which all earlier values pass. Earlier deploys have none, so their data and replays are unchanged.
- A JSON value is reset after it is decoded, since only its format understands the bytes.
- For a descriptor that a call creates, each task adds the projections of the versions that it has run itself.

That left two wrong answers, which `RollbackIT` reproduced: a field nested in a JSON value, and a descriptor that a call creates on a task
that is idle during the rollback. In both, nothing had recorded that the rollback removed a field. Now each deploy reads the field names
of the jar's data classes into the layout. A value is decoded without the fields that its classes have lost and regained since its tag,
and Jackson skips them itself, at any depth.

| Option | Why it was rejected |
| --- | --- |
| An idle task inspects the classes when it upgrades | A task can skip a version, and so can its replay, which would then diverge. |
| Nested paths in the JSON schema | They change the schemas of stored links, cannot describe recursive types, and leave the second case. |
| Discard every field that was added after the tag | It erases a field that an alias or a creator fills from an earlier form. |

Matching the classes that code names, by their names, still missed three cases:

| Case | Now |
| --- | --- |
| The rollback also renames a nested class. | A class succeeds the one that the same field, descriptor or subtype name had in the previous jar. If a class has two predecessors and only one lost the field, the deploy needs `--allow-loss`. |
| Only reflection names the class. | The catalog has every class of the jar. That exceeds a layout's size limit, so it is an object in the store, and the layout lists only the restored fields. |
| Release 0.1.0, or the first later deploy, removed the field. | The deploy downloads the jars of the versions that have no catalog. |

Two cases cannot be decided from stored data. If 0.1.0 both removed and restored a nested field, it wrote the stale and the new values under
one tag, so all are kept. And if a rollback renames a class that a call selects by a run-time value, neither jar connects the two names.
