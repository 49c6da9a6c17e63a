# Naming the cause: the key, the stage, the method and the error

**Problem.** Under overload the dashboard showed an input of 0 and "no outputs now" while alerts were 30 s late, since every figure
described only what had already been admitted or output. It also named no key, method or error.

## The offered rate and the delay

A throttled producer keeps its records, so the cluster sees only the timestamps of those that it admits. The leader follows, for each
task, the time up to which its input is admitted. Records per second of that time are the offered rate, and its distance from the clock is the wait.
This is in the leader, since it must outlast the task's owner. The planner's similar estimate is clamped for sizing, so it was not used.

| Run, in Chromium, against the checker's p99 per 4 s | Client | Page |
|---|---|---|
| Two workers, `work.geofence=600000`, 400 to 2,500/s | 2,500/s; 4.4, 10.2, 19.8, 22.2 s | 2,400 to 2,480/s; 4.3, 9.8, 18.6, 21.9 s |
| Three workers at 100,000/s | 129 to 172 ms | 121 to 165 ms |
| One of two workers paused for 20 s, and the producer finds another, twice | at most 5.4 and 3.8 s | 4.4 and 4.2 s |

Wrong guesses:

- **"A producer is free again once the task's new owner admits from it."** In one of three pauses the Java producer wrote to the new owner for 4 s, and then sent
  nothing to any node until the paused one returned. The page showed no delay for 12 s, while the client's reached 22 s. Silence after steady input now counts
  for 45 s after any failure, or until the node rejoins. The price is a false delay if the load really stops then. That blockage did not recur, so only `DiagnosticianTest` covers it.
- **"Only a throttled task's producers wait."** librdkafka has one connection per node, so one full task starves the others, and the offered rate read 550 of 1,000/s.
  All tasks with steady input on a throttling worker now count.
- **"A batch that spans over 5 s has event times."** After a pause it has send times, and its wait was traced as 0. A producer's earlier batches now decide.
- One second's admitted rate swings from 0 to 5,200/s under overload, so the page shows a mean of five.

Static provisioning took the planner's highest need, which includes the catch-up. For 30 s after a backlog, that need is now scaled to the offered rate.
The three pauses gave 106%, 123% and 110% of static provisioning. The benchmark, which takes the most workers allocated, gave 71%, 68% and 75%.

## Hot keys

| Option | Verdict |
|---|---|
| Time every call | Two clock reads per record and stage. Not built. |
| Time every Nth call | It misses a rare, costly key, which is the case that a count cannot show. Not built. |
| Charge each run of 32 calls to a random key of it | It spreads one slow call over 32 keys. Not built. |
| Read the current call's key from the watchdog's loop, 40 times a second | Chosen for time. The call loop does not change, and a racy read only gives a wrong sample. |
| Take every Nth key when a batch ends | Chosen for records. N adapts to 16 to 32 samples per task and second. |

A key with 6% of the records, whose calls take 24 ms, got 91% of the time. One with 34% of the records got 38% of them, and 1% of the time.
Shares first exceeded 100%, since 5 s of samples were divided by one second's total. Keys also vanished for 5 s whenever the planner moved their task, so a first window now reports early.

With async-profiler on all processes at 100,000 positions/s, this code had 99 of 25,283 samples, or 0.4%: 47 for the keys and the tasks' reports, 21 for the time sampler, and 31 in the leader.
That is one run, and omits the larger reports' encoding and the kernel's part of the sampler's wakeups. The open page's requests had about 200 more.

## Dead letters

Counts in a worker's memory would restart at each move, and grouping the topic on demand reads all of it. The counts are therefore entries of the task's counter table.
The group is the exception's class, since messages hold users' data. Examples come from the topic, a page per request, and only while someone asks.
Those reads would count as a slow consumer's, so the dead-letter topic has no consumer traces.

## Failure events

A leader stores an event within a second, so one that died 0.4 s after a fencing lost it. Writing sooner only narrows that. Followers now remember
the fencings that they apply, and a new leader adds those that the history lacks.

## Profiles

JFR needs no agent, and works in the worker's child process through the node's own network. Its execution samples omit a stage that sleeps or blocks,
so its wait events are added by their durations. The pipeline's methods are those of its class loader. A profile of a worker at 25% load left the client's p99 under 180 ms.
