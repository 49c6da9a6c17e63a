# The deterministic simulation

## Problem

The first simulation tests injected seven kinds of fault, one at a time, with one coordinator and one
pipeline. They passed 300 seeds at about 3 CPU-seconds each. That said little about overlapping faults,
bad disks or single steps of a protocol, and 100,000 seeds would have taken 83 CPU-hours.

## Decisions

**Aim faults at messages.** A migration's steps last about a millisecond, so faults at random times
rarely hit them. The simulation shows each sent message to an observer, and a schedule stops at a chosen
one. Production code has no hooks. Private message types are matched by simple name, which a rename
would silently break; `MigrationCrashTest` fails if a step of a migration is never reached.

**Few events, many faults.** The input fell from 500 to about 50 events a second, consumers wait for
records instead of polling, and simulated files store pages without their padding. Together these gave
0.4 CPU-seconds per seed (200 seeds, compilation included). They were not measured separately, and the
target of 1 s was met without a profile. Caches of 128 KiB to 4 MiB keep spills and merges frequent.

**Model Raft.** Ratis has its own threads and clock. `SingleNodeConsensus` has no elections, so it could
not show a deposed leader. The model is a shared log with a quorum rule over the simulated links.

**Honour late answers.** The client takes an acknowledgement or a fetch result for true even after its
timeout. A resend therefore cannot hide a false acknowledgement from a replaced owner.

**Compile only the patched files.** A planted bug is one or two classes ahead of the jar on the class
path, which avoids a Maven build for each patch.

## Bugs found

| Bug | Frequency | Fix |
| --- | --- | --- |
| A divergent replay changed fetched offsets silently. Checksums rode only on the next block with inputs, so an idle task's last outputs had none until its next checkpoint, and a migration dropped them. | 7 of 4,000 seeds | An empty block carries them after 100 ms, and at a migration's freeze. |
| A cluster whose only coordinator is a worker scaled to that one node. Its log had no second replica, so events waited for good, with no reason in the status. | 3 of 3,000 | It keeps two workers. |
| The only unrestarted replica of a segment had a corrupt entry, and kept reporting its full extent. The seal retried an impossible copy for good, although the other replicas had every acknowledged entry. | 4 of 4,000 | A replica rescans after a corrupt read, and then counts as restarted. |
| One block of a stage with a large fan-out made an outbox of 83 MB. The handover exceeded the largest message, which stopped the source worker. | 1 of 4,000 | The migration waits until the queues are under 32 MiB. |

The first 4,200 seeds found only the first bug. The others appeared after widening the inputs (a worker
count of one, large records) and aiming faults at recovery. No nondeterminism was found in production
code: the trace hashes were equal across runs and JVMs from the start.

The simulation missed a bug that the model found: unfinished copies counted as replicas in a seal. It
needs two empty disks, which the fault budget excluded. Seeds now also go beyond the budget and check
safety alone. Whether they would find that bug was not tested.

## The remaining hole in I7

Outputs leave before their checksums are durable. If an owner fails within about 100 ms plus one group
commit of an output, or its log stalls from then until it fails, the replay of that block is not
verified. If it is also the first block to diverge, fetched offsets can change, and downstream tasks
keep the first version of its slices.

Closing the hole means holding each block's outputs until a later log entry is durable. That adds a group
commit to every hop, for every pipeline, to detect a bug in user code. It was not built or measured. A
stage that diverges often is caught anyway, by an earlier block of the same replay.

## Limits that the checks ran into

- In the first campaign of 100,000 seeds, two failed the check for progress without coordinators. A run that
  an earlier schedule had corrupted before its upload halted its worker just as all coordinators stopped, and
  a failover needs a quorum. A first change waited 24 s after every state corruption. An independent review
  found that less strict, since corrupt uploaded runs no longer met an outage. The check is now waived only if
  such a halt happens during the outage or within 1 s before it.
- With one worker, the log's other replicas are on coordinators, so events stop when all of those do. The
  check for progress without coordinators requires two workers.
- A task's time never goes back. After a wall clock has jumped forward and returned, the task's timers wait
  for the length of the jump. This follows from the code, so the simulation jumps forward by 15 s at most.

## A second 100,000 seeds

After relays, multi-core workers and the new commit order, the seeds from 2,000,000 on gave 11 failures. All were
waits without end, and none was a wrong answer.

- **Ten: the wrong node was fenced.** A worker went silent while it had only one peer. That peer reported the broken
  link before the heartbeat timeout, the two tied, and the healthy one lost. Its restart made the last current replica
  of the silent worker's log untrusted. A link now counts only while its target answers the leader.
- **One: a repair vouched for a file with a corrupt header.** The header had been read at the node's start, and the scan
  verified only entries. The next start deleted the file, after the other copy had been lost. The scan now rewrites the
  header. The first guess, that a scan from before the corruption was trusted, was wrong for this seed. It can still
  happen, as nothing scrubs the log, and then counts as one failed disk.

## A wait that slow calls never let end

Seed 740030 once exceeded the limit of 5 real minutes, on a tree that was not committed. It passes on `42abedfc` and `28a7b922`, so its own cause is not proven.

The first guess was the nesting of `blockLoop`, and the second a task that moves for ever with an interrupted block. To test them, 400 seeds were forced onto that seed's workload,
whose calls block two workers' worth of time, with a limit of 400 virtual seconds per wait. Four exceeded it, all in a schedule's optional wait of 30 s, and none in a wait for outputs.
Waits leave out the time in which any worker is in a slow call. While input arrives, that is nearly all the time. The schedules' optional waits now count all time, and the four seeds pass.
