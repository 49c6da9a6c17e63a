# The full load

[docs/reference/full-load.md](../../docs/reference/full-load.md) has the setup and the results. Every figure here is from one run on shared VMs.
Except for the [slow start](moving-tasks-to-a-new-jvm.md), no change was measured by itself.

## Why 16 workers do not suffice

With all files local and an even placement, before logs were compressed and handoffs relayed, 16 workers were 57% busy at
500,000 positions/s and 81% at 1,000,000, where the slowest fell behind. The loop had 28% of a core, the tunnel 23%, and 11% was
stolen. Stolen time rises to 20% as a VM fills, so only about 80% of a core is usable. One VM was 25% busy at that same load.

At the first day's peak, 37 workers were 77% busy: the loop 30%, the tunnel 20%, stolen time 7% and the compilers 5%.

## Faults and changes

| Finding | Evidence | Change |
| --- | --- | --- |
| A copy lacked what its task loaded meanwhile. | The code. After pauses of 40 to 70 ms between warm workers, moved partitions were up to 650 ms late. | The export follows loads. |
| A redirected Kafka producer resends its batches one at a time, each waiting for a flush. | Reasoned from the client's behavior, not traced. | A task's first six commits start at once. |
| Copies saturated sources at 75% load, and a load above 90% then sped them up. | p99 was 1.3 s before any task had moved. | Copies need the loop's idle time, and go one by one. |
| Copies during a bulk load took 200 s, without checkpoints. | 707 MB for one task. | Bounds on growth and duration. |
| The lookahead ran on saturated workers. | 6.5% of one JVM's samples. | Busy time earns little credit. |
| Small uploads and deletions used the SDK's pipeline. | 4% of a JVM's samples. | Direct requests. |
| The planner stayed at 14 workers from 150,000 to 1,600,000 positions/s. | Links were judged against a target load that had sunk to 60%. | See [planner.md](planner.md). |

## Four runs of the morning

The first day, at `90e393a`, had 82 of 144 windows late and a p99 of 3,029 ms. It lost a VM on the ramp, and hundreds of idle
VMs on the same tunnel disturbed it every 2 s. The later runs recorded every report and plan, and each thread's CPU time.

| Commit | Late windows of the ramp's 18 | Median | Worst |
| --- | --- | --- | --- |
| `90e393a` | 14 | 2,257 ms | 19,153 ms |
| `6929e24` | 17 | 1,070 ms | 7,934 ms |
| `26ba900` | 16 | 835 ms | 3,322 ms |
| `3d52879`, with a third of the state | 12 | 370 ms | 1,772 ms |

| Run | Finding | Change |
| --- | --- | --- |
| `90e393a` | At night, single seconds had a p99 of 1.5 s, when many tasks of a worker saved their working sets at once. | One save at a time |
| `6929e24` | Up to 14 new workers stayed empty for 45 s. Their first tasks would add more link load than they removed, so every rebalancing was rejected, and they never warmed up. | A placement that uses an empty worker is accepted. Links are free at a count that relays. |
| | At a scale-in, the released node's log segments were copied at full speed, seconds before checkpoints made them obsolete. The source stalled for 0.5 s. | The copy waits 15 s. |
| | A G1 marking cycle took half of a core for 300 ms. Half of them added over 100 ms to the worker's p99. | Nice 5 |
| `26ba900` | The count stayed at 20 for 23 s while 26 to 31 were needed. A worker was always starting, so the growth limit still referred to the night's four. | A count is measured once three quarters of it run. |
| | Four workers were released at the peak while outputs were late. Each release restarted the cooldown, so the target load stayed at the night's 0.76. | Late outputs postpone a scale-in, and a ramp resets the target. |

The synthetic cluster reproduces the two faults in the count and the placement, and each has a test. It showed the first only after it
got relays and a constant load for an active worker.

Tried and dropped: no moves off a worker during a burst. Several short saturations began with such a move, but the synthetic cluster showed
no difference.

## Hot entries first, or everything first

Both ran in one cluster, in this order, on different halves of its workers. Everything first was an uncommitted patch: the target
downloaded all runs from the object store, at 7 to 17 MB/s, before it admitted the task.

| Moving 10 GB at 1,200,000 positions/s | Hot entries first | Everything first |
| --- | --- | --- |
| Until the last truck task had moved | 22 s | 89 s |
| Pause: p50, p99, longest | 40, 193, 203 ms | 53, 141, 226 ms |
| p99 of other keys, before and during | 271, 364 ms | 278, 266 ms |
| p99 of moved keys, before and during | 224, 814 ms | 444, 429 ms |

The second baseline still includes the downloads that followed the first move. Everything first disturbs less, but takes four
times as long at a third of the state, and the morning ramp lasts a minute. Hot entries first stays. Moves that are not urgent
could use the other order.

## The object store

One disk could not hold the state. SeaweedFS took 2.8 ms of CPU per ranged read, of which the peak needs about 4,000 a second.
Plain files behind nginx and rclone replaced it. That store lost an object once: rclone writes in place, and an upload that had
timed out removed the file of its retry. Buffering each request in nginx avoids that. Five 2-core machines were saturated by the preload.

## Open

- A warm worker's first migration makes it compile again: C2 rose from 2% to between 8 and 11% of the core, and the loop from 29% to 38%.
- A regression over `6929e24`'s first eight hours gives an active worker a constant load of 0.27 to 0.39, and nothing per byte. The planner's fit has a base of
  0.06, which idle workers enforce, and books the rest on bytes and messages. It therefore overestimates what a move adds.
- With one or two chains a worker and direct links, a source's worker had 270 messages/s, against 410 through relays. 17 workers then carried
  what took 21 in the other run. But the repacking made seven windows late, and put all alerts on one worker, whose every stall of 0.4 s made another.
- When a shrinking cluster stops relaying, every chain is still on many workers, and messages rise from 530 to 830 a second. The evening
  of `26ba900` went from 16 workers back to 19. Relaying down to about nine workers should avoid that.
- A copy of 6.5 MB saturates a source at 80% load for 3 s. The target could load the working set from the object store instead.
- A new worker warms only its chains, not the gateway and the log.
- The day makes about 1,700 moves of 360 tasks, and each leaves its task with remote reads.

## The days of release 0.1.0

Workers start 10 s after the request, each with a new JVM and an empty disk. Each run is the first day of a new cluster, so the
planner knows no pattern.

| Over 1,246 million events | Commit `6929e24` | Commit `26ba900` |
| --- | --- | --- |
| Alert latency | p50 132 ms, p99 1,408 ms | p50 121 ms, p99 585 ms |
| Late windows, with a p99 of 300 ms or more | 52 of 144, the worst 7.9 s | 46 of 144, the worst 3.3 s |
| Workers' core-hours, against 14.4 for 36 static workers | 7.0 | 7.2 |
| Migration pause, over about 1,700 moves | p50 38 ms, p99 163 ms, at most 239 ms | p50 34 ms, p99 146 ms, at most 354 ms |
| Workers' network bytes per event, received and sent | 248 and 161 | 262 and 178 |
| Object-store requests per million events | | 1,324 GET, 107 PUT, 107 DELETE |
| Largest resident memory of a worker | 2.1 GB | 2.0 GB |

| Hours of the second run | Workers | Late windows | Median and worst window p99 |
| --- | --- | --- | --- |
| 0 to 4, the night | 9 to 4 | 2 of 24 | 205 and 340 ms |
| 4 to 7, the ramp | up to 36 | 16 of 18 | 835 and 3,322 ms |
| 7 to 9, the peak | 36 to 32 | 12 of 12 | 531 and 1,260 ms |
| 9 to 16 | 32 to 21 | 16 of 42 | 268 and 1,452 ms |
| 16 to 24 | 21 to 5 | 0 of 48 | 221 and 292 ms |

The present planner, of commit `3d52879`, has run only the morning, once, on the second run's machines with 24 legs (20 GB).
Its ramp had 12 late windows of 18, with a median of 370 ms and at worst 1,772 ms. The first 80 s of the peak had 7 of 8, with 349 and 618 ms.

A day of 24 minutes leaves little time to download files after a move, so most legs are read from the object store.

```sh
benchmarks/copy-build /tmp/ebb-build   # send it to every machine, with start-store-shard and the fences
bin/ebb bench fences --seed 6311 --trucks 400000 --output /tmp/ebb-build/fences.geojson

start=benchmarks/start-machine
cluster="--coordinators c1 --store http://s1:9000/ebb --data /var/lib/ebb"   # spread workers over s1 to s7
benchmarks/start-store-shard 9000/ebb s1,s2,s3,s4,s5,s6,s7 /var/lib/store
$start coordinator $cluster --host c1 --selection-file selection -- --pipeline fleet \
  --param fences=fences.geojson --max-workers 36 --provision-delay 10s
$start worker $cluster --host w1 --id 11 --on-release replace                # three; the others are standbys

workload="--seed 6311 --trucks 400000 --legs 72 --warm-up 120s --day-peak-rate 2000000 --generator-count 2 --threads 5"
generate="bin/ebb bench generate --bootstrap w1:9092 --credentials credentials/admin $workload"
$generate --generator-index $index --phase preload                           # on both generators
$generate --generator-index 1 --phase load --start-time $time                # corrected for this clock's skew
$start generator $cluster --bootstrap w1 -- $workload --start-time $time --latency-trace trace.csv
```

The preload took three minutes, after `ebb scale 36` and with `planner=even` in the selection file. Twenty seconds into the
warm-up, `ebb scale auto` and `planner=ebb` followed.

## Moving half of the state in release 0.1.0

One run at commit `f88e87f` with the migration changes up to `4d7bcc0`, on 32 such workers with an even placement and a flush interval of 60 ms. It had
24 legs (20 GB) and `--rate 1200000`, so it was below the full size and the peak. `planner=swap-even` made 16 workers exchange
all their 160 tasks, which took about 22 s. An alert's key has moved if its truck's or its depot's task has.

| Figure | Measured | Goal |
| --- | --- | --- |
| Pause | p50 40 ms, p99 193 ms, at most 203 ms | p99 100 ms, at most 300 ms |
| p99 of other keys, before and during | 271 and 364 ms, a rise of 34% | under 20% |
| p99 of moved keys, before and during | 224 and 814 ms | |

```sh
java tools/CompareMovedKeys.java START_INSTANT END_INSTANT trace.csv WORKER_LOG...
```

## The days with common ticks and the optimizer

Two days ran on commit `0b3e6604`: 6.05 and 6.98 core-hours, with 80 and 85 late windows. The release
had 7.0 and 7.2, with 52 and 46. The two pairs are not alike. The release's days had ten producers, each writing to a tenth of the
partitions, and a separate, uncounted coordinator. The release's day on the present workload is in [the manual](../../docs/reference/full-load.md).

| Over 1,246 million events | Seed 8102 | Seed 8101 |
| --- | --- | --- |
| Alert latency | p50 149 ms, p99 395 ms | p50 121 ms, p99 901 ms |
| Late windows, with a p99 of 300 ms or more | 80 of 144, the worst 1.2 s | 85 of 144, the worst 41 s, after the lost machine |
| Core-hours, against 14.0 for 35 static workers | 6.05 | 6.98 |
| Moves, and the longest pause since the cluster's start | 1,043, and 921 ms | 1,534, and 1,213 ms |

| Hours of the first run | Workers | Late windows | Median and worst window p99 |
| --- | --- | --- | --- |
| 0 to 4, the night | 8 to 4 | 14 of 24 | 329 and 479 ms |
| 4 to 7, the ramp | up to 35 | 17 of 18 | 381 and 1,205 ms |
| 7 to 9, the peak | 28 to 33 | 12 of 12 | 446 and 721 ms |
| 9 to 16 | 28 to 14 | 26 of 42 | 316 and 934 ms |
| 16 to 24 | 16 to 5 | 11 of 48 | 268 and 513 ms |

| At the first run's peak | |
| --- | --- |
| Busy cores | 20.0: the workers' loops 9.1, the tunnel and kernel workers 6.3, stolen 0.8 |
| Bytes per event | 62 from clients, 69 between workers, 7 from the object store and 3 to it |
| Object-store requests per second | 3,895 GET and 5 PUT |

| Earlier run | Result |
| --- | --- |
| The release's engine, 19 workers, 38 shards, even placement, producers with ranges of partitions, 2,000,000/s | 14.8 busy cores, 85 bytes per event between workers and 33 to the store. The slowest machine saturated, and p99 reached 32 s. |
| The first optimizer, a morning with a pool of 24 | It stopped at 16 workers, the threshold for relays. From 1,500,000/s the backlog grew to a minute. Stopped without a verdict. |
| `b86b6762`, a morning with 16 legs and a pool of 24 | 17.0 busy cores at the peak. 21 of 30 windows were late, the worst 8.9 s. |

What the days showed:

- **The peak is 17 cores on 24 workers and 20 on 31**, so a further worker still costs about 0.4. Thirteen workers would need a cheaper
  event as well as a lower fixed cost.
- **The cluster sees only some late windows**: 28 against the clients' 80, and 49 against 85. A trace counts a producer's wait from its
  batch's newest record, and pacing holds the oldest for up to an interval. All 77 were waits in a queue, and 66 named CPU contention, which
  includes the tunnel's threads.
- **A source task is about a quarter of a core at the peak**, so one task more saturates a worker. Halving the shards made moves coarser.
- **The ramp is bought early.** At 410,000/s the planner had 19 or 20 workers.
- **A failover at night took 49 s.** The survivors took 9 to 20 s to recover their tasks, of which replay was under a second per task, and
  the backlog did the rest. The host does not say why the machine was lost, and a lack of memory is not excluded.
- On a scoring worker, compressing log records took 14% of the JVM's samples, and decompressing frames 6.5%. The stage itself took 8.5%.

Next, in the order of expected gain: keep each chain on workers of its own, which saved a quarter [by hand](ticks.md); log a received frame
as it arrived, or only its order; trace from a batch's oldest record; and load the working set before a failover's replay.

## The peak with waves and packed chains

Four runs on the same 24 VMs, beside 130 to 220 other busy ones. Only the second and the fourth ran to their verdicts, which were correct.

| Run | Result | Finding |
| --- | --- | --- |
| A morning with 24 legs, at `77e5a59c` | Saturated from 1,700,000/s, with a p99 of up to 40 s | Saturated workers downloaded 52 MB/s, read ahead 30 MB/s and uploaded 30 to 50 MB/s, together as much as the producers sent. Downloads now wait until reads have paid for them. |
| 18 fixed workers, one leg | 9.4 cores at 1,000,000/s and 12.0 at 1,500,000/s; saturated at 2,000,000/s | A further event costs 5.2 µs, and a worker 0.23. The planner took a catch-up for the offered rate. |
| The same at 1,400,000/s, switching the interval every 40 s | About 11.3 cores at 100 ms, 12.4 at 75 and 13.3 at 55 | The longest interval also had the lowest p99, 262 to 286 ms. |
| A morning to 1,500,000/s with 12 legs, shortly before `d3159a3d` | 5 to 24 workers, 15.1 cores at the end, and 21 of 40 windows late, the worst 1.3 s | The night still uploads 50 bytes per event. |

**Wrong guess:** that a shorter interval would let busier workers hold 300 ms, since a wave takes less time to process. Its fixed cost
outweighed that.

**A saturated VM gives its loop only 0.4 of the core.** The tunnel takes 0.22, the JVM's other threads 0.10, and stolen time rises to 0.2.
Windows are late once any worker passes about 0.7. One VM's loop needs twice the time of another's, and one had 47% stolen. A
coordinator on such a machine is never released.

**The generator was part of the tail.** On one machine its collections paused it for 35 to 70 ms. With a pause goal of 10 ms they took
about 20, and p99 fell from 265 to 220 ms, in one run each. ZGC fell 3 s behind while its heap grew to 26 GB, probably in page faults.
Its young generation now has a fixed size near the one that G1 chose for that goal.

## The days with waves

Two ran on commit `08011231`, and one on release 0.1.0, all at once.

| Over 1,246 million events | Seed 9201 | Seed 9202 | Release 0.1.0, seed 9203 |
| --- | --- | --- | --- |
| Core-hours | 5.35 | 5.10 | 11.50 |
| Workers | 5 to 27 | 5 to 26 | 10 to 36 |
| Late windows of 144, with a p99 of 300 ms or more | 92, the worst 11.2 s | 56, the worst 10.4 s | 71, the worst 5.6 s |
| Those of a second or more | 20 | 5 | 15 |
| Alert p50 and p99 | 171 and 3,551 ms | 157 and 424 ms | 140 and 892 ms |
| Moves and the longest pause, both including the preload | 1,420; 1.0 s | 1,352; 1.3 s | 2,958; 2.5 s |

| Workers; late windows | Seed 9201 | Seed 9202 | Release 0.1.0 |
| --- | --- | --- | --- |
| Hours 0 to 4, the night: 24 windows | 5 to 6; 3 | 5 to 6; 3 | 11 to 18; 5 |
| 4 to 7, the ramp: 18 | up to 26; 14 | up to 26; 7 | up to 36; 17 |
| 7 to 9, the peak: 12 | 23 to 27; 11 | 23 to 26; 6 | 36; 12 |
| 9 to 16: 42 | 11 to 25; 39 | 14 to 23; 22 | 36; 32 |
| 16 to 24: 48 | 5 to 13; 25 | 5 to 14; 18 | 10 to 36; 5 |

The two clusters' [traces](../../docs/guide/monitoring.md) reported 110 late windows, and the clients 148. The causes were CPU contention in 45, cold state in 19,
stolen time in 15, a migration in 15, a slow producer in 10, and others in 6.

| At the peak | Seed 9201 | Seed 9202 | Release 0.1.0 |
| --- | --- | --- | --- |
| Busy cores of the pool, and of the workers' loops alone | 16.0; 7.1 | 15.5; 6.9 | 30.7; 11.8 |
| Bytes per event from clients, and between workers | 62; 42 | 60; 41 | 74; 136 |
| Bytes per event from the object store, and to it | 7; 8 | 7; 10 | 17; 15 |
| GET and PUT requests per second | 1,646; 6 | 1,439; 6 | 2,304; 91 |

On the same workload the day costs 44 to 47% of the release's, and is late about as often.

- **The worst windows follow the scale-in after the peak**, and no longer the ramp. In one run the planner predicted a load of 0.64 for
  11 workers at 1,100,000/s. A minute later they saturated, and it went to 25 workers. The other run stopped at 14, and one of them saturated for 30 s.
- **The synthetic cluster is still not honest.** It predicts 3.1 core-hours and two late windows.
- **The peak is 15.5 to 16 cores.** The loops take 7, and the tunnel with its kernel workers 5. Thirteen workers at 0.7 have 9.

Next, in the order of expected gain: calibrate the synthetic cluster against these days; scale in by steps, and undo a step when waits
rise; take tasks from a machine within a second of its slowing down; and move a coordinator off a slow machine.

One run of `bin/ebb demo` on `6889c02f` was exact, but 2 of 14 windows were late, the worst 1,340 ms. Before waves and packed chains, the worst
was 296 ms. The cause is not investigated.

## The days with standbys

**Question.** What does the day cost, and how many windows are late, with standbys, cheaper events and the new planner? A 32-core machine has run days only with a
part of the state and the rate. It cannot hold 59 GB beside the generators, and it has neither a cost per packet nor remote reads after a move, which decided the earlier days.
Two seeds run side by side. Each has the machines of the earlier days, so that the figures compare: a pool of 36 workers, five stores, four generators and a checker.

**Second question.** Those two days showed scale-ins that released up to 33 of 36 workers at once, and late windows at nearly every move. Both have a fix since: steps of at most half,
and no large batches after a move (`b858b5a8`). Only remote state of this size shows what they gain, so two new seeds follow on the same machines.

| Every answer correct | 10411 | 10412 | 10421 | 10422 |
| --- | --- | --- | --- | --- |
| The two fixes | No | No | Yes (`c3b06ea3`) | Yes |
| Core-hours | 4.60 | 4.70 | 4.44 | 4.65 |
| Workers at night | 6 to 7 | 10 to 19 | 5 | 6 |
| Most workers | 22 | 19 | 23 | 23 |
| Late windows of 144; those of a second or more | 74; 26 | 65; 25 | 76; 33 | 79; 21 |
| Late, of the windows near a migration | 72 of 92 | 59 of 80 | 70 of 90 | 72 of 95 |
| Late, of the others | 3 of 52 | 6 of 64 | 6 of 54 | 7 of 49 |
| Busy cores at the peak | 11.7 | 10.7 | 12.0 | 13.1 |

The second pair ran beside 164 other busy VMs, so the pairs differ by more than their code. No release ran beside either. Against `08011231`'s days on other VMs, the
core-hours are about 13% lower, the peak's cores about 20%, and the late windows as many. More of them are late by a second or more.

- **Bounded steps fixed the night, and nothing else.** Before, a scale-in from 36 workers to 3 in the pause after the preload was undone, and the guard then kept 7 and 18 workers for five minutes.
  When it expired, the steps from 7 to 3 and from 18 to 3 were undone too, after a p99 of 7 to 8 s. A task's working set costs as much to load at night as at the peak, and the model prices a move by the task's load.
  A limit of a third failed two more of the planner's tests, on a bulk load's costs and on shifting hot keys. With a half, undoing only half of a step overloaded the synthetic cluster twice, so a step is now undone whole.
- **Wrong guess: that the large batches after a move made the moves late.** Three quarters of the windows near a migration are late with and without that fix.
- **Wrong guess of the whole design: that standbys make moves cheap enough for small steps.** A standby is on one worker, and a scale-in packs for the count, so most moves go elsewhere.
  Releasing one worker moved 10 to 30 tasks, and each such target loads a working set from the object store. The evening has about one step a minute, and 35 of its 48 windows are late.
- **The peak is bought twice.** It keeps 18 to 23 workers for 12 to 13 busy cores, since the ramp's own moves saturate workers, and that counts as demand.

Not tried, in the order of expected gain: a scale-in that moves only the released worker's tasks; a price of a move that follows its working set; and a target that
loads that set slowly, before it is needed, as a second standby. 2.4 core-hours is a mean of six workers. At these costs per event it also needs a mean load of about 0.8, at which windows are late.
