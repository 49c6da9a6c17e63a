# Detecting lost metadata and old log disks

**Problem.** If a majority of the coordinators returned with old or empty disks, Raft elected a leader from what
was left. It sealed logs without their newer segments, and replicas deleted the segments that it did not name. With
all disks empty, it created a second cluster over the first one's objects. Nothing reported either.

## Options

| Option | Verdict |
|---|---|
| Write every commit to the object store before it takes effect | Exact, but a store outage would stop fencing and segment registration, and each migration pause would include a PUT. Rejected without building it. |
| Compare the epochs in checkpoint object names | Misses everything but changes of owner, and needs a listing of all tasks. |
| A count of commands as the floor | A leader that is refused still commits an entry per term, so the count catches up. `MetadataLossTest` has 200 elections for this. |
| A term id and a count, in the store and in each running node | Chosen. One PUT and one DELETE a second. |
| Mark the loss in the Raft state | A wrong `--store`, or a worker of another cluster, would then disable a healthy cluster for good. The evidence is kept in the store instead. |

A leader that always read the store first would make an election depend on the store. It skips that wait if a
majority of the coordinators subscribes under the incarnations that its state already names: those have not restarted.

On real processes, `ebb local` with all three node directories replaced by copies that were 4 s old reported
`the coordinators have lost metadata: the object store has seen version 78`, and served nobody.

## The log

A registered segment exists on all its replicas, and a spare is registered every 5 s. So disks that were older than
that already lacked a segment, and the seal waited. The guarantees page had overstated the gap. A checkpoint's start
index looked like free evidence, but it may name an entry that is not durable yet, so a seal could wait for good.
Writers now commit their durable end once a second, which narrows 5 s to 1 s.

## What stays undecidable

Disks that are old by less than the last report are the same, to every observer, as a crash a moment earlier. Only
the producer has seen the acknowledgement. Closing that needs a fourth synchronous copy on each event's path.
