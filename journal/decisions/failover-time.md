# Failover time

**Target.** No alert is later than 2 s after a power loss, 4 s after a pause, or 5 s after a zone's loss. None is met reliably. [The earlier figures](earlier-figures.md#failover) have the last runs.

The first round was about detection. Its runs: one 8-core AMD EPYC VM, one CPU per worker, a directory store, every answer correct, and
`bin/ebb bench fleet --workers 4 --rate 100000 --duration 110s --fault 10:kill-worker --fault 40:kill-leader
--fault 75:restart-cluster`. The state is 0.6 GB in all. Each row is one run, and the victim's task count varies, so
a difference of a second in the totals is noise. The steps before the replay come from the nodes' logs, and are steadier.

## Seconds until alerts resumed, and until the backlog was gone

| Build | Worker killed | Leader killed | Cluster restarted |
|---|---|---|---|
| Start | 9.0, 12.1 | 17.8, 24.4 | 34.7, 50.0 |
| + stages that run on whole batches, and cheaper remote reads (other work) | 4.1, 4.3 | 20.0, 30.9 | 36.2, 48.8 |
| + probe on a disconnection, early election, even spread | 4.5, 5.1 | 10.8, 12.6 | 34.1, 44.3 |
| + newest runs downloaded at once | 5.1, 6.5 | 11.8, 15.4 | 30.8, 42.6 |

At the start, a paused worker took 11.7 s and a paused leader 14.9 s. Pauses were not measured again.

## Timeline, in seconds after the kill

| Step done | Worker, before | Worker, after | Leader, before | Leader, after |
|---|---|---|---|---|
| Election | | | 1.9 to 2.0 | 0.7 to 0.9 |
| Fence | 0.54 | 0.17 to 0.28 | 4.3 to 4.7 | 1.5 to 1.7 |
| Seal | 0.6 to 0.7 | 0.3 to 0.5 | 4.7 to 4.8 | 2.1 to 2.9 |
| Checkpoint loaded | 0.02 to 0.2 later | the same | 0.01 to 0.4 later | 0.02 to 0.1 later |
| Log read, replay and cold reads | 6.4 more, at the start | 3.0 to 4.2 more | 10.9 more, at the start | 7.5 to 9.2 more |
| Clients redirected, alerts out | | 0.5 to 0.9 more | | 0.8 to 1.4 more |

In a restart, the nodes joined after 12 to 16 s, the seals took another 4 to 5 s, and cold JVMs replayed for the rest.

## What each change gained

- **Probing the port when a session closes:** 0.3 s. A process needs 0.1 to 0.2 s to die before its sockets close.
- **An election as soon as the leader's port refuses:** 1.2 s. With the probe of the old leader, the fence comes 3 s earlier.
- **An even spread:** the planner gave seven of the leader's nine tasks to the node that had just restarted, since it was
  empty. With the spread, the leader's failover took 7 s less, beyond the gain in detection.
- **Downloading the newest runs unpaced:** no gain that these runs can show. It is kept for S3, where each of a replay's
  thousands of block reads is a request, but that is not measured.
- **Avoiding workers that have not compiled the chain:** in all three runs with the even spread, the restarted node needed
  7.5 to 9.2 s for its one or two tasks, and the others 0.5 to 3.1 s. The rule follows from that. Its effect is not measured.

## Second round: the replay

Four workers on one CPU each of a busy 32-CPU AMD EPYC VM, 108,000 trucks, 250,000 to 300,000 positions/s, a killed
worker, and a profiler attached. Each figure is one run, and runs of one build differ by 3x, so the counts say more than
the times.

| Cause | Change | Effect |
|---|---|---|
| A survivor hit about 150 uncommon traps: speculative calls, `StateUnavailableException`, decoded lists, refusals. | The AOT cache's training includes a kill and a drain under load. | About 20 traps. Resumed after 5.2 s, against 6.6 s without a cache and 6.8 s with the old training. |
| Each truck's current leg was a request of its own. | [Saved working sets](../../docs/internals/state.md#the-working-set). | With S3, 33,000 GETs fell to 10,000, and 12.7 s to 9.9 s. |
| A task that had just moved had lost its working set. | Parts stay until the next owner's first save. | 6.8 s with S3, on the final build. Not measured by itself. |
| The response for a recovering partition waited 100 ms for another leader, and the Java producer spins meanwhile. | It is sent at once. | Alerts within 300 ms during the recovery rose from 2% to 57%, in the run that also gained working sets and a second generator thread. |
| A replay kept the round's commit waiting until the next tick. | Only serving tasks count. | With 4 GB, that share was 22% before, and 30 to 63% after. |

With 4 GB of state per worker, the round's first build resumed 8.4 s after a kill and 9.8 s after a pause, with 46% and
64% of alerts on time meanwhile. Its last took 1.8, 2.7 and 6.4 s, and 6.2, 6.3 and 7.0 s. That includes other work on the
cost per event. The fence comes after 0.3 to 0.5 s or 3 s, the seal 0.03 s later, and most tasks serve 0.8 to 2.2 s after
that. The two tasks that took 4 and 5 s in the third run were not profiled.

- **Wrong guess of the first round: cold reads are under 10%.** That held for 40,000 trucks and a directory. With S3, a
  task waited for reads for 7 to 9 s of its 10 to 12 s.
- **Wrong guess: the log's small reads are slow.** They take 0.1 to 0.5 s a task.
- **The working set costs 2% of a worker's CPU** with saves 20 s apart, nearly all in the scan of the cache. They are now
  30 s apart, which was not profiled.
- **Rewriting each loaded entry into the newest run** would need no new object, but every leg would pass through all merge
  tiers again. That was estimated at 8% of the CPU, and not built.

## What was left after the second round

During a replay, the survivors' extra CPU time was about 30% execution, 25% cold reads and 25% compilation.

**Checkpoints stay 10 s apart.** One every 3 s would save an estimated second, for 75% more object-store requests all day.

**The 3 s of silence stay.** A shorter timeout would fence a worker for a 2 s stall, which a test forbids and a saturated
one-core VM can have. Clients with the documented settings wait 3 s for a paused node in any case. The next step would be
to load and replay a suspected worker's tasks during that wait.

## Lazy restore against a warm standby

The standby was not built. One that executes each task's log would remove the loading and the replay. The three runs
with 4 GB spent 0.4, 0.6 and 1.2 s on all else, so that is what it would reach. Execution is half of a worker's CPU time
in their profile, so it would cost about 50% more core-hours, and twice the cache. Lazy restore with a working set stays.

## Third round: suspicion, speculation and slow machines

Twelve one-core AMD EPYC VMs behind a tunnel, 300,000 positions/s, 400,000 trucks with one leg, workers about 40% busy, clients with 3 s
timeouts, and every answer correct. Each cell is the latest alert after one fault. Other changes landed between the rows, and
machines differ by 2x, so no row isolates one change.

| Build | Power loss or kill | Pause | Partition |
|---|---|---|---|
| Start, even placement | 5.3 s | 7.3 s | |
| + writers report silent replicas; the log is read ahead | 3.4 s | 5.7 s | 4.7 s |
| + speculative replay, smaller log reads; producers now write to all partitions | 4.6 s | 8.5 s | |
| + downloads for a recovery; three zones, and workers as coordinators | 6.9 s | 6.7 s | |
| The planner's placement, one zone | 3.9 s | | |
| With checkpoints 2 s apart, as an experiment | 4.1 s | 4.3 s | |
| Checkpoints as before; a failover waits for no plan | 8.9 s | 3.8 s | |

- **Suspicion.** A writer notices a silent replica in 60 ms. A fence after 1 s was built first, and dropped: it broke the tolerance
  of a 2 s stall. The first probe also took a connect timeout for an ended process, which fenced after 1.5 s of a partition.
- **Speculative replay** uses the wait instead. In the last run, the source tasks served 0.8 to 0.9 s after the fence, against 2.9 and 3.3 s in the
  second row. It cannot help after a kill, which is fenced at once.
- **An incomplete working set** left one task with 7,250 remote reads in a local run, while its runs' download waited for spare CPU time. A recovery now
  downloads a run once its reads have cost as much. The gain was not measured by itself.
- **The failed worker's two replicas** delayed their own keys by over 1 s while they served its log, at about 12 ns a byte for the read and the
  send. Large records now get their own log part, which other tasks' recoveries skip. The gain was not measured by itself.
- **The 8.9 s.** The planner had put most of the alerting tasks on the victim. The spread gave four of them to one worker, evidently since it
  already ran that chain, and they took up to 6.4 s. Workers that got one took 1.0 to 1.6 s. That preference is removed,
  which was not measured again.
- **Checkpoints 2 s apart** cost about 8% more CPU time. One failure's source tasks then executed for 0.1 to 0.2 s, but the other's for 0.6
  to 0.9 s, as before. That is unexplained, and the interval stays.
- **Other keys** do not stay under 300 ms: in a failover's worst second, 25 to 92% of all alerts were late.

**A zone.** A writer that lost a replica tried that zone's other nodes one by one, since its spares keep three zones. Two silent replicas
now exclude their zone. At 80,000 positions/s, two cuts delayed alerts by 6.3 and 10.9 s, of which the longest recoveries took 5.3 and 8.4 s. In the
second, several survivors were JVMs of about a minute's age.

**Waiting for all three replicas.** The second acknowledgement took 4 to 5 ms at the median, and 10 to 20 ms at p99. The third added about 2
and 10 ms. A quorum would thus save under a tenth of the limit, and a seal would need two replicas. It was not built.

**A lossy worker.** With 10% loss and 100 ms of delay, 15% of the alerts were late for as long as the fault lasted. A drain would have
to use that network, so the worker is fenced, here after 4.6 s. Alerts were on time again 11 s into the fault, and 6.4 s late at worst.

**Half of a worker's CPU.** With a fixed placement, up to 13% of a second's alerts were late throughout. With the planner and a later build, no
10 s window was late.

## Fourth round: sizeable state

Six one-core VMs with 10 to 20% stolen time when busy, 80,000 trucks, 24 source tasks, and one generator with four cores. Each figure is one
fault. Other work changed the engine between runs, so the counts say more than the times. Runs marked * were stopped before their verdict.

| Step done, in seconds after the fault | First build: 12 GB, 400,000/s, 13 tasks* | Later: 4 GB, 220,000/s, 4 tasks, checkpoints 2 s apart |
|---|---|---|
| Fence | 0.24 | 0.35 |
| Seal and assignment | 0.5 | 0.4 |
| Manifests and run indexes | 0.7 to 1.2 | 0.5 |
| Working set, log and replay | 11.8 to 14.6 | 1.0 to 1.5 |
| Latest alert | Not recorded | 2.0 |

| Cause | Change | Effect |
|---|---|---|
| The survivors made 55,000 small reads, about one per truck. By the code, a busy worker's saves got no time, and every merge invalidated the signatures. | Each checkpoint adds the newly read entries, a flush removes exactly what it supersedes, and the next owner inherits the parts. | 1,100 reads for four source tasks. At 6 GB and 300,000/s, 16.3 s* fell to 7.6 s*. It takes 0.1 to 2.4% of a JVM's samples. |
| A machine that has lost power dropped the only probe, so the fence took 2.2 s. | Probes repeat every 100 ms. | 0.35 s |
| Followers held an idle connection to the leader, which a restarted machine does not reset. | They send on it. | A leader is fenced 0.5 s after its power loss. |
| A task that had replayed 1 ms of work took 30 s to serve, evidently behind other tasks' sealed blocks. | Replays have a queue of their own. | Not measured by itself. Other keys still exceed 300 ms, with every second turn and with every fifth. |
| The spread counted tasks, and gave the slowest machine two, which took 4.7 s against 1 to 2.3 s. | It uses loads and the planner's speeds. | That machine now gets one or none. With one, it still set the time in three faults. |
| With 3 s timeouts, the workers were idle for a second after their recovery, while the generator was saturated. The Java producer seems to stop draining a worker's batches behind one that waits for a request to the dead worker. | The documented timeout is 1.5 s. | No such gap. A 3.5-fold overload took 95 s instead of about 87 s to drain, in one local pair. |
| A client that reconnected to a paused worker seems to have doubled its setup timeout, and returned 1.5 s after the recovery. | The documented maximum is 1 s. | Not measured by itself. |

- **Wrong guess: run indexes.** They took 0.04 to 0.3 s a task, and up to 0.9 s on the slowest machine. They stay eager.
- **Checkpoints 2 s apart** raised their share of a JVM's samples from 5% to 6 to 8%, without the kernel's part, and make five times the uploads. So that is an option.
- **A fence after 0.6 s without a TCP handshake** would tell a dead machine from a paused process. It would also end the tolerance of a 1.8 s partition, and was not built.
  A machine that stays silent thus counts as cut off.
- **Spares outside the failed replica's zone** let writers go on without Raft after a zone's loss. They also leave a log in two zones after one node's failure, so they were reverted.
- **Waiting for all three replicas,** at 30 to 50% load: the second acknowledgement took 3 to 5 ms at the median and 8 to 16 ms at p99. The third added 1 to 4 ms and 6 to 18 ms.
- **A lossy worker*** was fenced after 5 s, and alerts were on time again 10 s into the fault.

### What is left

A survivor is saturated throughout its recovery. A source task costs it 0.4 to 1.2 s of CPU time: the replay, 11 to 18 MB of downloads, slices that
their targets discard, and compilation. In a local profile of the later chains' recovery, compilation was 27% of all samples.

The planner keeps chains on separate workers, so one worker can hold all later chains, whose code no survivor has compiled. Its 36 tasks took 5 s
to recover, each reading the log parts that they share. The backlog then grew to 24 s while the workers were partly idle, and the generator was saturated.
After a similar loss, a source's outbox throttled for 38 s. That run had a build that waited 8 s before it took a recovered target for an overloaded one,
so that change was dropped. Next: find what starts the throttling, read a shared part once per worker, and send only the last replayed slice of a channel.
