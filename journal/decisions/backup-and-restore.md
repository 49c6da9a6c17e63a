# Backup and restore

## The cut

Tasks checkpoint independently, and a sender frees a slice once the target's log holds it. The latest checkpoints
therefore lack some slices, and contain effects of others that their senders have not produced yet. Only the last option
below was built. The others were rejected by argument, without numbers.

| Option | Why not |
|---|---|
| Copy checkpoints and logs | The logs need a cut of their own, and a restore needs a full replay. |
| Checkpoint the chains from sinks to sources, while senders keep their slices | The tasks of a source chain send to each other, so they have no such order. |
| Mark frames that follow the sender's snapshot, as Chandy and Lamport do | It never pauses, but misses causality through clients. A producer can get an acknowledgement from a partition that is past the cut, and send the key's next event to one that is not. The backup then has the second event without the first. |
| Suspend admission everywhere, then capture | Chosen. It is a barrier of one round trip, and changes no handoff message. |

The protocol keeps nothing in Raft. Every effect on a worker times out, only committed checkpoints count, and the command
checks all channels' sequence numbers. A failure thus costs another attempt and nothing else. Deletions are deferred by a
lease for the same reason: a worker that misses it causes a missing object, and the next attempt keeps the copied runs.

During six backups at 30,000 positions/s on two workers, one of thirteen 10 s windows exceeded 300 ms (460 ms, with 2.1 GB).
That run had 20 migrations, and its copy shared the log's disk and the generator's CPU. The cause was not isolated, and
the suspension was not timed by itself.

## Another shard count

**Records in flight.** Routing them to their keys' new shards fails for unkeyed chains, raw producer batches and combine
buffers: a new event could overtake them. The restore processes them on the old shards instead, with the production
operators, and so knows nothing of the handoff format.

**Entries.** Runs are sorted by a hash that covers the table's number, and each task numbers its tables itself. Runs can
therefore not be split or merged. Sorting in memory without spill files would give each of 400 shards about 240 small runs
at 60 GB, so there are two passes. At 2.1 GB they take 14 to 24 s on one thread, against 3.4 s for a plain copy.

**Output.** A message's key need not be its stream's key, so the stored records could not be placed. Each now ends with
the 4-byte hash of the stream's key. Refusing such topics, or asking consumers to catch up first, would have made a backup
under load useless for resharding.

**Offsets.** Two groups that are each ahead in another partition admit no merged order in which both have read a prefix.
Ranges are ordered by their number of readers, which is exact whenever the groups' progress is nested, and otherwise
repeats records and reports it.

## Wrong guesses

- A restore took the topics from the partitions that existed. A group's offsets in a topic without records were dropped,
  so it could have skipped the first records after the restore. The topics now come from the layout.
- The simulation test ran a pipeline with an unkeyed chain before its first key, and its client changed partitions after
  each acknowledgement. It saw two events swapped in the source cluster, before any suspension. That order is not promised,
  so this pipeline now runs only with chaining. Seeds 1,000 to 1,299 then passed.
