# Moving tasks to a new JVM

## Problem

A new worker on one core needs about 13 CPU-seconds of compilation, and its code is three to five times slower
until then. Under forced scaling, most scale-outs put p99 at 1 to 3 s on one machine, and at 6 to 11 s on VMs.

## A warm-up that the migration waits for

The first fix had the target run a recent block, with every call undone, for 20,000 records or 2 s per chain before
the pause. It looked good on the light profile, in a comparison that was not clean. It then took `ebb demo` from a
p99 of 204 ms to 3,162 ms.

The suspicion was that the warm-up starved the target's loop. The harm was on the other side: at 100 µs a record
every chain took its full 2 s, each held one of a source's three migration slots, and the sources stayed overloaded
on a rising load. A second suspect, the lookahead, ran up to 8,192 such records twice for one short wait.

The runs below used the demo's workload on three 8-core VMs: 3 to 6 workers, a ramp from 3,000 to 30,000 positions/s
in 45 s, and the `work.*` values of a 100 µs position. A VM's speed varies by up to 2x, so compare within a column.

| Alert p99 of the run, ms | VM 1 | VM 2 | VM 3 |
| --- | --- | --- | --- |
| The warm-up and the lookahead | 799 | 579 | 352 |
| Without the warm-up | 195 | 178 | |
| Without the lookahead | 458 | 339 | 929 |
| Without both | | | 399 |
| A warm-up that ends at half of the source's speed, or after 1 s; a bounded lookahead | 615 | 203 | 413 |

The warm-up was the cause, and the lookahead's effect is within the noise. The lookahead now takes no more time than
the task has waited. The shorter warm-up still delayed the first move by up to 1.5 s. On a saturated target it got one
short pass per turn of the loop, so its 1 s of CPU took 15 s, and a migration timed out.

## What a new worker spends its time on

These runs are described in [cold-files-after-migration.md](cold-files-after-migration.md). Three truck tasks arrived
on each new worker within a second, after a copy of 8 s during which it was half idle. It was then saturated for 20
to 60 s at 12,000 positions/s, with the loop at 45 to 53% of the core. Once compiled, the same load took 11 to 13%.

| Change | Result | Kept |
| --- | --- | --- |
| C2 at nice 10 | A saturated worker gave C2 5% of its core, and one stayed saturated for a minute. The worst 5 s had a p99 of 6.5 s, and 11 s without it on other VMs. | no |
| C2 at nice 5, with the gate | 683 ms while tasks arrived, and 757 ms without it on other VMs. | no |
| The gate: one task at a time while the load is over 55% | See the table there. A scale-out takes 18 to 28 s instead of about 12 s. | yes |
| The warm-up during the copy, only on a worker without tasks, and nothing waits for it | C2 got 35% of the core before the first task. Its effect on latency was not isolated. | yes |
| Established writers keep their logs off new workers | See the table there. | yes |

## The gate repeated the warm-up's mistake

It yielded only to a source that had been busier than the target when it asked. With the demo's costly records, the fivefold
estimate for cold code was wrong, and each move waited 3 to 8 s while the source's backlog grew. A source now stops waiting
as soon as its own load exceeds 75%.

These runs used a fourth 8-core VM and a later planner, so they cannot be compared with the first table.

| Alert p99 of the run, ms | 3 to 6 workers | `ebb demo`, 1 to 8 workers |
| --- | --- | --- |
| The first gate | 1,385; 758; 752 | 56,459 |
| A busy source does not wait | 460 | 12,534 |
| No gate and no warm-up | 816 | |

The demo is thus not back at 204 ms. In its last run, 30 tasks moved within 4.3 s, but the only worker had been saturated
for about 10 s before the planner asked for more. In the 3-to-6 runs, that planner reached six workers 15 to 20 s later than the first had.

Not tried: warming the gateway and the log with synthetic traffic.

## A slow start replaces the gate

A trace of each alert's partitions (`--latency-trace`), beside the log of moves, showed how the gate failed on one-core VMs:

- A worker with one task is about 40% busy, so the 55% threshold held all others until their 18 s were over. Three tasks
  then arrived within 40 ms, with copies that were 18 s old, and p99 was 1.1 s.
- A source above 75% did not wait, and the planner scales out at about that load. One target got three tasks in 1.6 s and
  stayed saturated for over 20 s, in which C2 had 13% of its core. Its p99 was 6 s.

A saturated target adds no capacity, however busy the source is. The gate is now a rate: a new JVM takes 4% of a source's core
per second, until its compiler is quiet. The first task waits too, while its source sends four fresh blocks a second for the warm-up.

Each row is one scale-out from four to eight one-core VMs, in one run with correct answers: 160,000 trucks, 290,000 positions/s,
an even placement, the AOT cache, and sources at 61 to 78% load.

| Time to take a full load | Worst 10 s window | Windows over 300 ms |
| --- | --- | --- |
| 0 s | 2,456 ms | 5 |
| 12 s | 1,732 ms | 3 |
| 25 s | 1,432 ms | 3 |
| 25 s | 1,017 ms | 2 |

Most of what remained began on the sources, which the copies saturated: see [full-load.md](full-load.md). Steps of the load then
took 50 s instead of 30 s, so the tasks of a source with a real backlog count for three tenths.

The warm-up does not prevent deoptimization. One new worker hit traps in `KeyedOperator.process`, `Router`, `KeyHash` and
`CacheEntry.hasKey` after its first task, probably since other chains bring other types and key lengths to that shared code.

## JVM options for a new worker

These are single runs on one machine, in which four new one-core JVMs replaced four workers under load.

| Change | Result | Kept |
| --- | --- | --- |
| No inlining of state access and codecs into stages, and profiling only after 2^15 calls (measured together) | C2 took 4.6 s of the first 36 s instead of 8.6. The worst 5 s had a p99 of about 400 ms instead of 911. The loop costs 3 to 5% more in its first minute. | yes |
| `PerMethodTrapLimit=0` | No deoptimization: the worst 5 s had 220 ms instead of 350 to 600. The loop costs 12% more for good. | no |
| `-UseTypeProfile`, with a trap limit of 1 | 20% less C2 time, 2% more for the loop, and no better p99 | no |
| `PerMethodTrapLimit=1` | not isolated | yes |
| Compilers in `SCHED_BATCH`, since they preempted the loop at each request | not isolated | yes |
| One collection before the join | Three pauses of 40 to 70 ms are gone | yes |
| A sealed type's codecs are compiled at their first use | The start is 15% shorter | yes |

With these and the AOT cache, the demo's p99 was 165, 171, 368 and 174 ms on 2, 4, 8 and 14 CPUs. On 8 CPUs, its night ran on
one worker, which the ramp saturated before another could start. The demo now keeps a third of its workers at night, and
that case gave 177 ms. This changed the demo, and not the engine. The short scale-out in its warm-up remains: the first half of
the warm-up is a ramp, which the planner extrapolates.

## A private cluster replaces the slow start

The slow start spread the compilation over 25 s of live load. The worker now compiles before its first task, by sending live records through
two private workers that read a real checkpoint. Without that state, the stages would take other branches than under load.

One machine, 250,000 positions/s, from two workers to four, no AOT cache, one run each. The first also had the earlier pacing of copies.

| Start | Worst window's p99 | Slowest alert | Longest pause |
| --- | --- | --- | --- |
| Neither a warm-up nor a slow start | 260 ms | 909 ms | 310 ms |
| A warm-up of 7 s | 159 ms | 243 ms | 70 ms |

| Finding on one-core VMs | Change |
| --- | --- |
| With small batches it sent only 80,000 records in 10 s: a connection has 16 requests in flight, and each waited for a tick of 25 ms. | Ticks of 8 ms: 120,000 to 320,000 records |
| One warm-up of 14 sent nothing, probably since the sampled task had deleted its runs. | A missing object starts another attempt. |
| It often ended after 5 s, although the standby had 10. | It runs until the activation. |

A warm-up does not finish the job. After those with 80,000 records, the compiler took about a tenth of the core for another 40 s, and the loop
cost about 1.4 times a warm one's. Code that runs once per message needs that long for its 2^15 calls.

## The queue of C1

A restarted worker got through 3,400 records in 8.7 s of warm-up. At nice 5, C1 fell behind by over a thousand methods, and it scans its whole queue for each one:
`CompilationPolicy::select_task` had 65% of its samples. Meanwhile the interpreter took the core. Each figure is one new worker beside three others, at 240,000 positions/s on a busy host.

| Variant | Records in 10 s of warm-up | Worst p99 of a second, as its tasks arrived | Kept |
| --- | --- | --- | --- |
| Both compilers at nice 5 | 10,000 | 1,291 ms | |
| C1 at normal priority | 132,000; 202,000; 139,000 | 441; 303; 441 ms | yes |
| That, and callers wait for C1, by a compiler directive | 207,000; 120,000; 179,000 | 453; 876; 396 ms | no |
| That priority, and no pauses for the compiler | 285,000; 107,000 | 259; 925 ms | no |
| That priority, and no profiles from the AOT cache | 138,000 | 660 ms | no |

- **Wrong guess: a saturated source gains by ending the warm-up.** One did so after 0 records, and its task was then 9 s late. Migrations now wait up to 9 s.
  Costly records end it sooner, since three steps without much compilation replace the minimum of 100,000 records.
- **A light load was judged per task,** so workers that were started before a ramp skipped the warm-up. It is now judged for the cluster.
- **A whole share in one instant** saturated a warmed-up worker for 3 to 5 s. `HandoverRamp` admits it in four steps, whose gain was not measured by itself.

## Which load needs a warm-up

A new worker skipped its warm-up if three sampled blocks held under 360 records, scaled to all source tasks. That was meant as 1,200 a second, but a task
can run several blocks between two samples, and `WarmUpIT` once saw no warm-up at 2,000 a second. Raising the test's load hid this, and was undone.
A sample now stands for all blocks since the previous one, and a load counts as light only after ten samples. A high load still shows in the first.
The failure was intermittent and was explained by reading, so the test was not seen to fail again.
