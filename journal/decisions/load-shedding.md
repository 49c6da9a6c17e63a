# Load shedding

## Problem

Workers idled for 46% of the full-size day, and a sixth of its windows were late nonetheless. [An earlier attempt](overload-relief.md) to move tasks off a slow worker had gained nothing.

## A queueing model

It has ten source workers with 72 tasks, in steps of 1 ms, under [the recorded slowdowns](replayed-noise.md) of 13 VMs. A wave arrives at each tick, a commit costs 3 ms, and the later chains add 45 ms.
A move takes 300 ms, and 15 ms of each worker's CPU. Each cell is 332 windows. The load is the mean over the workers, noise included.

| Late windows, % | At a load of 0.70 | 0.75 | 0.80 |
| --- | --- | --- | --- |
| Balanced by the last 30 s, as before | 12 | 30 | 58 |
| Shedding after 300 ms without idle time, to standbys up to 0.9 | 1.5 | 6 | 33 |
| The same, up to 0.8 (0.85: 2, 9, 36) | 2 | 13 | 53 |
| Producers prompted in four groups, and two commits per interval, without shedding | 10 | 25 | 53 |
| Both | 1.2 | 3.3 | 16 |

These have a path that is 15 ms longer:

| Late windows, % | At a load of 0.70 | 0.75 | 0.80 |
| --- | --- | --- | --- |
| As before | 18 | 38 | 71 |
| 24; 36; 144; 720 tasks | 29; 24; 17; 18 | 63; 49; 36; 39 | 92; 80; 70; 72 |
| An interval of 70 ms; of 50 ms | 25; 62 | 53; 90 | 84; 100 |
| A path that is 20 ms shorter | 14 | 27 | 54 |
| A compiler takes a quarter of the core, a sixth of the time | 75 | 95 | 99 |
| Shedding, with moves of 30 ms of CPU time; of 100 ms | 4; 16 | 19; 34 | 51; 73 |

With shedding and groups, that compiler made 68% of the windows late at 0.75, and 5% if it got only a tenth of a contended core. So the order is: the compiler, shedding with cheap moves, and then a shorter path.
With three workers and tasks of 0.025, shedding at the first report made more windows late than none, 21% against 9%. A small task therefore moves only after a longer overload.

## What the VMs showed

A temporary patch logged each tick, request, round and commit, and the threads' times. Twelve one-core VMs ran 1,400,000 positions/s with 59 GB, before any of these changes.

| Mean wait, ms | Producer | Flush | Queue | Commit | Handoff | Flush | Queue | Commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Traces up to 230 ms | 60 | 9 | 21 | 9 | 5 | 12 | 8 | 7 |
| From 300 ms | 194 | 14 | 107 | 13 | 33 | 21 | 95 | 13 |

- **The producer's wait is half an interval, plus the worker's backlog.** With two requests in flight, a backlog beyond an interval waits in the producer. It is not paid twice, since the worker then never idles.
  A request followed its prompt after 12 ms in the median, and 33 at p99. A batch's last record was 8 ms old at its arrival.
- **The generators add little.** They lagged by up to 26 ms at p99, in collections of about 15 ms, once a second. Their clocks differed by 40 ms, which the rendezvous corrects.
- **Nearly every backlog of a source worker began with its checkpoint round,** which took about 300 ms of CPU time within a second or so. The host then also stole more.
- **The others were stalls of the host** of about 200 ms, on the one worker with the alerting chain.

| ms per half second on a source worker | Loop | Outside the JVM | Stolen | C2 | Low priority | Collections |
| --- | --- | --- | --- | --- | --- | --- |
| 1,765 ordinary ones | 186 | 83 | 7 | 8 | 5 | 4 |
| 49 in which a backlog began, with 12% more records | 250 | 96 | 50 | 25 | 18 | 18 |

## Changes

| Change | Reason, and its own gain where one was measured |
| --- | --- |
| `LoadShedder` | The model above |
| Newly read entries follow each delta (`NewlyHotEntries`) | On one machine, a shed took 0.3 to 5.7 s before, nearly all of it for those entries and the working set. It now takes 50 to 230 ms, and rarely 0.8 s. That may be why the earlier attempt failed. The owner sends about 2 kB per leg change, which the holder no longer reads from the store. |
| No early checkpoint round and no listing after a move between lasting workers | Each shed would have cost its target a round. Not measured. |
| Captures spread over up to 6 s (`CapturePacer`) | The finding above |
| A warm JVM's C2 at nice 12 (`CompilerShare`) | The model above |
| Later chains first, with a commit of their own; late records wait less | The second queue and flush above. Not measured alone. |
| At most two rounds of slices per interval while saturated | A saturated worker with all chains made seven commits per interval on one machine, and its source tasks starved. |
| A migration's transfers take idle time | In a day's ramp, each new worker that already served took one task per 4 s: 20 MB at the floor of 5 MB/s, since its compiler kept its load above 0.7. |
| Further copies of runs at 0.5 MB/s above a load of 0.5 | They filled every worker to 0.7, and never ended in a compressed day. |
| An interval of 120 ms | See below. |

## The interval

The first model had a fixed cost of 0.13 per worker at 100 ms. The VMs have 0.2, and the producers' batches add about a core per cluster. With that, late windows at a load of 0.75, measured at 100 ms:

| Workers; fixed cost; shedding | 100 ms | 110 | 120 | 135 | 150 |
| --- | --- | --- | --- | --- | --- |
| 3; 0.54; no | 19% | 13% | 9% | 8% | 34% |
| 6; 0.34; yes | 12% | 8% | 7% | 11% | |
| 10; 0.17; yes | 4.5% | 5.7% | 6.3% | | |

## The first day on VMs

It had the shedding, the compiler's share and the order of rounds, but none of the other changes. It was on time up to a mean load of 0.66, and late from 0.72, which is worse than the model.
The model lacks a cliff: on every VM, the stolen time was 0.01 up to a load of 0.68, 0.05 at 0.78, and 0.10 to 0.25 at 0.87. A shed's target must therefore stay below 0.75, and no longer 0.9.
The day had 341 sheds. A move to a standby took 154 ms in the median, and 1.5 s at p90.

Its late windows named `cold_state`, although their traces had 1 to 24 ms of state reads and 140 to 290 ms of queue. A saturated loop completes reads late, so that stall no longer explains a saturated worker's queue.

## Wrong guesses, and what was not built

- **That C2 can have a low priority from the start.** With it, a cold cluster's first backlog lasted 50 s in one run. A run with a profiler is weak evidence, but the priority now falls only once the compiler has been quiet.
- **That a source which throttles its producers is in a bulk load,** and should not shed. A worker then seems to have stayed saturated for 5 s beside two with room. The target's throttling tells that now.
- **That the age of the oldest input at a tick shows an overload.** A later chain's wave arrives in the middle of the interval, so it does not. The time without a break does.
- **Producers in several groups,** so that a wave is no single burst. With a commit of 5 ms, two commits per interval made 11% of the windows late instead of 4.5%. Four groups with one commit gave 2%,
  but the model does not know that packets in separate bursts cost more. It needs a trial on VMs.
- **Delaying one task** to keep the others on time. Its acknowledgements would hold up the whole connection.
