# Fault tests against real processes

The simulation runs neither sockets, files, Ratis nor the Kafka gateway, and its clients are ours. These tests
were written by a model that wrote none of the system, and judge only what real clients see.

## The promises, and where they were first checked

[docs/internals/testing.md](../../docs/internals/testing.md#which-test-covers-which-promise) has the current table.

| Promise | Source | Checked here |
|---|---|---|
| P1: an acknowledged event counts once, in state and outputs | requirements | yes, by hash chains in three stages, list state and timers |
| A timed-out event counts once or not at all | guarantees | yes |
| A record that throws is a dead letter once, and its effects are undone | guarantees | yes |
| P2: per-key order, also with a foreign partitioner or across partitions | requirements, guarantees | yes |
| P3: delay or refusal, only by retriable errors | requirements, clients | under faults; not under sustained overload |
| P4: moved keys resume in 1 s; other workers go on | requirements | the 1 s end to end; the rest only as "outputs never stop for 300 ms" |
| P5: p99 under 300 ms, on at most 15% more workers | requirements | latency only |
| A record keeps its offset, and consumers are never reset | guarantees, clients | yes |
| Events flow without coordinators, and during a store outage | guarantees | the first for a minute; for the second, only correctness and recovery |
| A failed node's tasks move, and a node presumed dead rejoins by itself | coordination, operations | yes |
| One old or empty disk loses nothing, on a worker or a coordinator | guarantees | yes |
| Unsynced writes, corruption, full disks, clock jumps, divergence, S3, librdkafka | guarantees, clients | no |

## Choices

- **Namespaces, not proxies.** A proxy acknowledges TCP segments itself, so it hides a silent loss. There is no
  iptables or netem here. A permanent neighbour entry with an unused MAC address drops one direction of one link.
- **The checker needs no model of the interleaving.** Each output carries its count and hash in every stage, so
  sorting by count gives the stage's history, and the hashes confirm that there was only one.
- **A producer that times out.** Both sides of an indeterminate send occur thousands of times per run.

## Bugs found

### 1. Acknowledged events were applied twice (P1)

All three of the first longer runs failed, with 4, 75 and 126 violations. The duplicates that I looked at all came
from the producer with the short delivery timeout. If a batch has reached that timeout when a request timeout or a
retriable error arrives, `Sender.completeBatch` in kafka-clients 4.4 fails it with `adjustSequenceNumbers`. The
client then bumps its epoch and renumbers the batches behind it, whether or not they are stored. By its sequence
numbers such a batch is new. Default settings take the same path in an outage of two minutes, and a
documented setting is no fix.

The first fix follows; [producer-epochs.md](producer-epochs.md) has the one that replaced it.
A task kept a fingerprint (CRC32C of the records, base timestamp, length) of each producer's last 16 batches.
A batch that matches exactly one of an earlier epoch is logged without its payload, and acknowledged. This costs
one more CRC pass per batch, which I did not measure. Two cases remain:

- With batches that are identical, timestamps included, a retry cannot be told from a new batch. Several matches
  are taken as new, which may duplicate. A single match is taken as a retry, which drops a new batch that
  directly follows an epoch bump and equals a recent one.
- An original that is more than 16 batches back is not recognized. That needs a leader change while a batch's
  first attempt is about to time out.

### 2. A consumer stayed on a replaced worker for as long as a partition lasted

The first version of the nemesis ended every fault after at most 5 s, and never saw this. Once a fault could last
until outputs flowed again, one run stalled for the full 60 s with every task running. A worker that was cut off
from the other nodes, but not from the clients, cannot learn that it is fenced. It answered fetches with no records
and no error, so the consumer never refreshed its metadata.

Losing the leader is not reason enough to stop serving, since all coordinators may be down. A worker without a
leader now appends empty log entries, and disconnects its clients if those fail too. I did not use an error code,
because the client asks its least busy connection for metadata, and that is the one that just answered.

### Not bugs of Ebb

- The checker first accepted only `TimeoutException` from the producer with the short timeout. The client path
  above reports the last retriable error instead, so three of those are now accepted, from that producer only.
- One node exited without a message. It was stopped by SIGSTOP just when the shell job that had launched the
  campaign ended. A stopped `sleep` got SIGHUP in the same situation. Start a background campaign with `setsid`.

## Runs

All ran after both fixes, on four CPUs of a shared virtual machine with the files in tmpfs, while the code kept
changing. Up to three campaigns shared those CPUs, so their recovery times say nothing. The last one ran alone.

| Options of `fault-tests/run campaign` | Events | Migrations | Result |
|---|---|---|---|
| `--faults 100 --seed 2 --rate 400` | 257,698 | 394 | pass |
| `--faults 100 --seed 3 --rate 400 --dedicated-coordinators` | 217,903 | 304 | pass |
| `--faults 130 --seed 11 --rate 300` | 257,218 | 411 | pass |
| `--faults 40 --seed 12 --rate 8000` | 4,063,654 | 211 | pass |
| `--faults 150 --seed 13 --rate 200 --dedicated-coordinators` | 154,749 | 437 | pass |
| `--faults 15 --seed 14 --scaling-cycles 4 --coordinator-outage` | 204,491 | 110 | pass |

Seeds 2 and 3 had failed before the fixes. The first five had `--recovery-timeout 90`. Of the 536 faults, 73 lasted
until outputs flowed again.

| Fault | Count |
|---|---|
| Kill of a worker, the leader, two nodes, all nodes | 31, 25, 30, 13 |
| Kill of a migration's source, its target, the leader during one | 39, 28, 20 |
| Pause of a worker, the leader, a party to a migration | 25, 25, 23 |
| Isolation of the same | 30, 25, 25 |
| One-way partition, random links, dropped responses to clients | 25, 18, 16 |
| Connection resets, without and with a wait for a migration | 40, 46 |
| Empty disk, old disk (workers and coordinators) | 16, 18 |
| Store outage | 17 |
| All coordinators for a minute | 1 |

Latency at 1,000 events a second, through three logged stages and a 10 ms timer, without the optimizing compiler.
The first figure is from a run before the fixes, and the second from the last run above.

| Condition | p99 (ms) | Maximum (ms) |
|---|---|---|
| Steady load | 197, 200 | 228, 231 |
| No coordinators, for 60 s | 205, 210 | 236, 269 |
| Scaling between 3 and 5 workers without a break | 303, 407 | 624, 793 |

Continuous scaling keeps P4's 1 s, but not a p99 of 300 ms.

## After the last fixes

| Run | Events | Result |
|---|---|---|
| `fault-tests/run campaign --seed 701 --faults 150`, 21 kinds of fault | 602,582 | pass |
| `fault-tests/run client --duration 330 --rate 3000` against eight one-core VMs and MinIO | 919,740 | pass |

The second ran on slightly earlier code, with the worker count changed every 15 s. Its faults were: power loss of
a coordinator, of a pool node and of all nodes; a two-way and a one-way partition; a pause; a destroyed pool node;
and a destroyed coordinator, replaced by an empty one.

An independent review found the checker's list of timeout errors too wide: it accepted the three retriable errors
as refusals, from any producer. They now count only as the short-timeout producer's delivery timeout, and the
first history above passes that check too. The checker does not verify that the timeout had elapsed.

## Gaps that were closed later

- **A coordinator's heap grew under continuous migration.** Class histograms showed 11,466 more
  Ratis log entries after about 14 minutes, at about 350 bytes each, and nothing else. It was no leak: with 2 MB segments the
  live heap rose from 29.2 to 39.6 MB in about 28 minutes, and then fell to 31.7 MB. Segments now have 256 KB,
  and in another 30 minutes the heap stayed between 29 and 32 MB.
- **A swallowed `OutOfMemoryError`.** The first attempt watched a soft reference, since the JVM clears those before it
  throws. Its own test failed: G1 cleared the reference in a 32 MB heap without any error, so a healthy node could have
  halted. `-XX:OnOutOfMemoryError` is exact. Process 1 of a container ignores its SIGKILL, so a SIGILL follows.
- **A worker that is cut off from its peers.** Fencing alone would loop, because the node rejoins at once and gets its
  tasks back. It now probes the running workers before it joins. Probing all pairs all the time would cost too many messages.
- **A clock that jumps forward and back.** Ignoring jumps fails for a real correction, and for a task that migrates
  from a fast machine. A task that is ahead now runs at 90% speed. The simulation jumps by up to a day in both directions.
- **Timeouts in the history.** A delivery timeout counts from the creation of the batch, not from each send, so the
  producer records each failed batch's first send.
- **Slow and absent consumers.** In `campaign --rate 1000 --seed 14 --faults 50 --slow-consumers`, on a busy machine, p99
  was 127 ms for acknowledgements without any consumer, and 241 ms for outputs beside eight slow ones. The history passed.

## A second independent check

It ran on commit 0b93437, after process-before-logging, parsed log records, the new timer and value layouts, and
multi-core workers. Each campaign had four CPUs, which it shared with builds at times. A separate script also checked each history
for loss, duplicates, order, hash chains and stable offsets. It detected a loss and a duplicate that were inserted to test it.

| Options of `fault-tests/run campaign` | Events | Migrations | Result |
|---|---|---|---|
| `--seed 90711 --faults 80 --rate 1000` | 399,065 | 232 | pass |
| `--seed 90712 --faults 60 --rate 3000 --dedicated-coordinators` | 782,214 | 118 | pass |
| `--seed 90713 --faults 100 --rate 1500` | 783,379 | 319 | pass |
| `--seed 90714 --faults 40 --rate 1000 --scaling-cycles 3 --coordinator-outage` | 317,013 | 155 | pass |

In the last, p99 was 149 ms at steady load, 153 ms without coordinators, and 290 ms while scaling (maximum 501 ms).
No run produced an "outcome unknown" error. None checks sustained overload, P5's worker count, or consumer groups, and five workers may be too few for relays.

- **`state get` could show events that a crash then undid.** State runs ahead of the log, and the read did not wait for it.
  This was found by reading the code. The answer now waits for the commit (`StateReadTest`).
- **`fault-tests/run` failed whenever it had to build first**, because Maven's JVM also printed its home.

Tests that had been changed were compared with their earlier versions:

| Test | Verdict |
|---|---|
| `OperatorRequestTest`, `CacheTest`, `DivergenceScenario` | As strict. The first no longer ensures that the second crash comes from a replay. |
| The checker's `UnknownServerException` | It was accepted at any time after the first timeout. Now the batch must predate a timeout. |
| `PacerTest` | The tolerance covered the simulated clock's advance. It is exact now. |
| `OutOfMemoryTest` | It had lost the healthy process and the gradual exhaustion. Both are back. |
| `ParallelAccessTest` | It has a long period too. After one that wrote eight times the budget, an idle cache still held 10.6 MB of a 1 MB budget 2 s later, since each sweep is bounded. Further writes restore the budget, which the test asserts. |
| Requests without `Host` | No assertion was relaxed. New cases show that tokens, rights and origins still apply. |
| `ClientsIT` | SIGTERM lets a consumer leave its group, and no test covered a session's expiry. `ConsumerGroupTest` does now. |
| `StageTimersTest` | It had lost the order of ties, and the removal of absent timers. It now checks the latter, and that a restart does not change the order. |
| `ResourceLimitsTest` | It sent any number of fetches. They are limited to the earlier 24 again. |

## A third independent check

No campaign had covered HTTP writes, state reads, group commits, or a drain during other faults. Each now has a client or a
fault. The first two campaigns (seeds 810801 and 810802, commit 6929e24) failed, without a lost, repeated or reordered event.

| Finding | Cause | Fix |
|---|---|---|
| Valid records failed with `INVALID_RECORD`. | The Java client leaves a sequence gap after a batch that times out in its first attempt, not only after finite `retries`. That error also promised "not stored", but a delayed connection can still deliver both batches. | It is "outcome unknown" now. |
| `GET /state` answered 400 during a deploy. | A worker that had missed the candidate was still loading it. | The read is retried. |
| `ebb backup` called the right store a foreign one, during its outage. | A directory store took any I/O error for an empty listing. By the code, a restarted leader would then have skipped the stored metadata positions. | Only an absent directory is empty. |

For the first, I began to make the checker accept the error, until I tried to state what it guaranteed. `UNKNOWN_PRODUCER_ID`
would fail no record at all. But on a batch's last retry it makes the client restart its sequence in the same epoch, and Ebb
could acknowledge those batches as duplicates.

After the fixes, these passed, besides [these runs](earlier-figures.md#results-of-the-fault-tests):

| Options of `fault-tests/run campaign` | Events |
|---|---|
| `--seed 810803 --faults 110 --deploys` | 549,867 |
| `--seed 810804 --faults 10`, with all four latency scenarios | 465,976 |
| `--seed 810805 --faults 8 --rate 40000 --recovery-timeout 300` | 15,032,114 |
| `--seed 810806 --faults 70 --deploys`, with eight kinds, among them drains and all disk faults | 491,480 |
| `--seed 810807 --faults 20 --rate 500 --min-workers 17 --max-workers 19 --deploys` | 56,390 |
| `--seed 810821 --faults 90 --deploys --backups` | 417,514 |
| `--seed 810822 --faults 110 --rate 3000 --dedicated-coordinators --deploys` | 1,392,186 |

- **Overload.** Checking the 15 million events took 15 minutes and 36 GB, and its clients may have been the bottleneck. So
  `ebb bench fleet --profile heavy` offered three workers 3.5 times their capacity through a kill, a pause, a deploy and both
  kinds of restart. All 10 million positions gave the right output. Without overload, so did `fleet`, `rekey` and `fan-out`.
  One `rekey` run had no verdict, as its load ended before its rolling restart, and was repeated 40 s longer.
- **Installed Raft snapshots.** On virtual machines, the power failed twice within about a second of a follower's installing
  one. Both files were whole afterwards, and no node exited or discarded its Raft directory.
- **A race in the harness** aborted seed 810832: a node's disk usage grew after SIGSTOP, and tmpfs refused the smaller size.
- **The simulation** had passed the 100,000 seeds from 2,000,000 on at commit 5231879 with two fixes. It passed 18,500 new ones here.

| Changed test | Verdict |
|---|---|
| `OperatorRequestTest` | Stricter: it awaits the same phase, and names the cause. |
| `MetadataLossTest`, `SingleCoordinatorTest`, `PacerTest`, the log's `RetentionTest` | As strict. The last two follow a changed constant. |
| `ArrivalGateTest` | As strict, for a new design. No test bounds the total wait of many arrivals, and neither does the design. |
| `TrafficStatisticsTest` | It lost only the case of a removed feature. |
| `GridTest` | One more hop at 200 and 1,000 workers, by design, and tighter bounds on neighbors. |
| `ClusterConfig`'s relay scale | It still switches relays on and off, but only when the worker count crosses three and four. |
| `StateModelTest` | Stricter, with twice the seeds. It no longer deletes a current epoch's unlisted objects, which workers do not either. |

## A fourth independent check

It followed the ticks, the bundles, the migration's state machine, speculative recovery and the new planner.

| Finding | Cause | Fix |
|---|---|---|
| Acknowledged events were lost. Reading found it, and no seed did. | A checkpoint held a stateless task's last block, unprocessed. The idle task then committed it again with a later log index, which dropped the block's checksums and version. A failover during a deploy ran it with the new code, which sent fewer slices, so later ones counted as duplicates. Release 0.1.0 has the same condition. | Processing a block counts as a change. `DeployTest` loses three events without that. |
| p99 was 401 ms in both outages (seed 910804), and 331 ms at steady load (910805). | The flush interval allowed one tick per chain. A key at another partition and a 10 ms timer each add one. | `ExtraTicks` counts both: 257 and 263 ms with the same seeds. The two were not measured apart. |
| 3,000 seeds missed `hand-over-before-durable`. | Probably because a task now freezes right after a commit, so its last entry is mostly empty. | A schedule with slow disks catches it at seed 25. |
| No fault test had an ingress chain. | | A quarter of the seeds have one, and so does `--ingress-chain`. |
| Seed 910803 (`--faults 25 --deploys --failing-records`) failed P3 for one batch of 17 events, of 387,796. P1 and P2 held. | A sequence gap. By the keys' hashes, the timeout 13 ms before the batch began was that of an earlier batch of the same partition. If a batch expires in its first attempt, `Sender.failExpiredBatches` keeps the epoch and numbers past it, so the next batch gets "outcome unknown", however much later it begins. The history does not record attempts. But the error's only other source needs this batch or a later one to be stored, and the three events that I looked up had no effect. `JavaClientTest` reproduces the gap with the real client. | None in Ebb, which behaves [as documented](../../docs/reference/clients.md#after-a-failed-batch). By the client's code, `OUT_OF_ORDER_SEQUENCE_NUMBER` would only make it retry the batch until it times out. Admitting the batch would be unsafe: the missing one may only be delayed, and would then be acknowledged as a duplicate. So the checker was wrong to require that the batch began before a timeout. The history now has each answer's partition, and the checker also accepts the one batch whose partition's previous answer was a timeout. |

I rejected feedback from the measured latency, without building it: traces do not see a timer's wait, and they do see a combiner's path.

These also passed on commit a0a9e89, as did `spec/check` and 3,000 new seeds:

| Options of `fault-tests/run campaign` | Events |
|---|---|
| `--seed 910801 --faults 60 --deploys --backups` | 519,349 |
| `--seed 910802 --faults 40 --deploys --backups --ingress-chain` | 419,335 |

No campaign used relays, which now need 37 workers.

| Changed test | Verdict |
|---|---|
| `ObjectStoreFaultTest` | It had lost its truncated object. A truncated bundle replaces that. |
| The simulation's progress timeout | It excludes slow calls, which only new tests make. Before that, such a timeout seems to have "caught" a planted bug. |
| `MetadataChecker` | It checks working sets too, but now uses the decoder under test. |
| `TableWorkload` | Without chaining, an event and its update take two branches, for which no order is promised. |
| `OperatorRequestTest`, `FullDiskTest`, `StateModelTest`, `ProducerTableTest`, `RelayTest` | As strict, for the new behavior. |
| The planner's `PlacementTest` and `ScalingTest` | Rewritten for a noisier model. Looser: 10 moves at steady load instead of none, orphans on 2 workers instead of 6, and 10,000 tasks instead of 20,000. |
| `PackerTest` | Deleted, and with it the comparison with an exact solver. |
| Eight other deleted classes, and one case each of `WorkingSetTest` and `MigrationSchedulerTest` | They went with the code or the pacing that they tested. |

## After the fourth check

- **`--failing-records` had accepted every exit of a node.** The pipeline now prints a marker before a call that must end its process, and only
  such a process may exit. Seed 910803 passed with that and the new rule for sequence gaps.
- **Two of four deploys had failed in seed 910811.** Each failed before the cluster had confirmed its proposal: one 0.4 s after the leader's kill, and one 0.2 s
  after that of the node in its `--url`. Both commands said so. Only the wait after a proposal outlasts such faults.

## A fifth independent check

It followed the logging of effects, waves, run format 2, the incremental working set and the forwarding of batches. It found no wrong answer
and no lost event.

| Failure | Cause | Fix |
|---|---|---|
| The parsed batches in a log of release 0.1.0 were unreadable. `ExactValuesIT` showed it too. | The new packer had replaced their format. | `4584d8d2` |
| In seed 92100133, outputs stopped during a coordinator outage. | With two active workers, only those two kept a spare on their pair. A draining third had none without a coordinator. The rule was old; slow calls made the drain long enough. | `d4e7043b`, with a case in `LogWriterTest` |
| Campaign 920802 ended without a quorum. | The campaign stopped skipping records and restarting nodes before its last events. One of them exhausted three heaps. | `7fc8ac15`, in the campaign |
| Its next run reported exit code 1 after SIGTERM. | An endless call halted a draining node. The rule for SIGTERM lacked the exception for marked calls. | `d280364e`, in the campaign |

| Passed | Commit | Size |
|---|---|---|
| `campaign --seed 920801 --faults 40 --deploys --backups --filler-records` | `4dff5bd6` | 141,108 events |
| `campaign --seed 920803 --faults 10 --scaling-cycles 2 --coordinator-outage --store-outage --slow-consumers` | `4dff5bd6` | 431,364 events |
| `campaign --seed 920805 --faults 50 --deploys --dedicated-coordinators --filler-records`, with `--kinds` mostly in migrations | `4dff5bd6` | 220,292 events |
| `campaign --seed 920802 --faults 20 --deploys --failing-records --filler-records --ingress-chain` | `d280364e` | 115,902 events |
| `campaign --seed 920807 --faults 25 --deploys --backups` | `d280364e` | 130,102 events |
| `client`, while release 0.1.0 is killed and this build takes over its files | `4584d8d2` | 119,061 events |
| `ebb bench fleet --seed 920804 --memory 64m`, with all four faults | `4bf3ba95` | 25,519,709 positions |
| `ebb bench fleet --seed 920806` through kcat, with a rolling restart and two kills | `4bf3ba95` | 7,407,263 positions |
| Seeds from 92,080,000 and from 1,092,080,000 | `4dff5bd6` | 1,600 and 600 |
| Seeds from 92,090,000 | `4bf3ba95` | 2,000 |
| Seeds from 92,100,000 | `d4e7043b` | 2,000 |
| Planted bugs | `4a05e143` | 31 of 31; `collect-uploads-of-later-epochs` only at seed 2478 |

Two shorter fleet runs had no verdict, since their load ended before the rolling restart. During rolling restarts on a busy machine, kcat's
alerts took up to 1.6 and 2.0 s, and p99 reached 3.6 s in one of the shorter runs. The first two had no pause above 249 ms. I did not isolate the cause.

**Coverage.** The campaign's pipeline did not reduce its input, hence `--filler-records`. Counters in a temporary build showed that 200 seeds
replay 1,747 blocks from effects and read 43,465 entries ahead, but load no working set, since their state is too small. So I forced effects on every
task, which 2,900 seeds passed. In 2,100 of them every task also had a working set. No permanent test combines effects with windows, TTLs or tables.
No campaign used relays or output proxies.

| Changed test | Verdict |
|---|---|
| The rule for sequence gaps | Looser by one batch per timeout, as the client requires. That batch must now have no effect. |
| The rule for nodes' exits | Stricter. |
| `PlacementTest` | Stricter on moves and orphans. It lost the comparison with a model of execution alone, which the new packer also rescues. A new case checks that the cost of links is learned. |
| `MergeTest`, `SelectablePlannerTest` | Looser, for the new policies: 30 runs instead of 20, and 5 s instead of 3. |
| `FailoverSpreadTest` | It checks loads instead of chains. |
| `RollbackIT` | It starts with the field instead of adding it, and checks more kinds of state. |
| `ScalingTest`, `WorkingSetTest`, `RemoteReadTest`, `MessageFuzzTest`, `ProducerTableTest`, `ProducerPacerTest` | At least as strict. |
| Five deleted classes | Three have successors. `FlushIntervalTest` and `NarrowChainsTest` went with their code. |

## Time bounds for single faults

Bursts of overlapping faults have no meaningful bound, so `--single-faults` injects each kind alone. Its first run (seed 1300001, on a loaded machine) failed for both pauses,
with 6.2 s. All 28 events over 4.5 s were the HTTP client's: it chooses a random node for each attempt, and waited out two timeouts of 3 s. The bound now covers only the Kafka producers,
so a slow relay of HTTP writes would pass.
That was [undone later](../bugs/clients/http-write-missed-failover.md).

A later run of one paused worker (seed 77, on four CPUs of an overloaded machine) failed with 5.15 s for a Kafka producer. The HTTP client had 3.2 s, and the fence came after 2.4 s. The cause was not sought, and the run was not repeated.
