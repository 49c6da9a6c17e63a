# Failovers and moves with standbys

**Target.** At a load of 0.65, no alert is later than 1 s after a kill, or 3 s after a pause. Both are missed at full size: see [the last runs](#the-last-runs). Every answer of the runs below was correct.

## Timeline

The small cluster had four one-core workers on a busy AMD EPYC VM, at 200,000 to 280,000 positions/s. The times are from the nodes' logs, `--latency-trace` and a Java producer's debug log.

| Step done, in seconds after the fault | Kill | Kill of the leader | Pause |
| --- | --- | --- | --- |
| Election | | 0.1 to 0.2 | |
| Fence; a killed process closes its sockets only after 0.04 to 0.1 s | 0.04 to 0.1 | 0.26 to 0.76 | 2.1 to 2.3 |
| Seal | 0.08 to 0.3 | 0.37 to 1.1 | 2.2 to 2.3 |
| The last task serves, in the small cluster | 0.4 to 1.1 | 0.7 | 3.0 to 3.5 |
| The same, among 12 workers | 0.7 to 2.0 | 1.1 to 2.7 | 2.7 to 3.0 |

A producer learns the new owner within 0.1 s, retries every 0.1 s until the task serves, and then resends two batches one at a time.

## Causes

| Cause | Evidence | Change |
| --- | --- | --- |
| The restarted JVM interpreted its first tasks. | Alerts were 5 and 9 s late, 12 to 22 s after the kill. | [C1's priority, and a whole warm-up](moving-tasks-to-a-new-jvm.md#the-queue-of-c1). At full size, those tasks now delay alerts by 0.3 to 1.3 s. |
| A replay got every second turn, and none while one from a checkpoint was ahead of it. | 190 ms of execution took 1 s. | `ReplayPriority`. Only a test shows its effect by itself. |
| All owners moved standbys to a new worker just as its tasks arrived. A task is also unprotected while its standby moves. | A first task waited 0.6 s while seeds started. | A worker gets none for 10 s, and then one at a time. Not measured by itself. |
| A throttled migration never ended if one block wrote over 1 MiB, or if the inbox ran during the last acknowledgement. | Its first test | The throttle lasts until the cut, and the deltas end when they stop shrinking. |

## At full size

```sh
bin/ebb bench fleet --workers 12 --rate 2000000 --trucks 400000 --legs 4 --threads 16 --all-partitions \
  --warm-up 44s --duration 70s --fault 11:kill-worker --fault 37:kill-leader --fault 62:pause-worker
```

It had 20 CPUs of a 32-core AMD EPYC VM, and a second cluster had the others. The build was `0e08a753`, before the planner's rewrite. Each cell is one run.

| Latest alert, s | Mean busy share | Kill of 24 to 27 later tasks | Kill of the leader | Pause |
| --- | --- | --- | --- | --- |
| Without [overload relief](overload-relief.md) | 0.61; 0.66 | 9.4; 5.1 | 1.9; 4.4 | 3.3; 3.4 |
| With it | 0.67; 0.63; 0.69 | 7.1; 1.1; 6.9 | 2.8; 2.7; 5.6 | 7.4; 5.2; 6.6 |

The third run without it was 9 s behind before its first fault, on a slow host, and reached 22 s. Moves to a standby took 35 to 76 ms in the median, and at most 198 ms (54 moves).
Other moves of a source task took 1.7 to 3.8 s in the median, and up to 10 s with a warm-up.

**What is left is the catch-up.** All tasks serve after 0.7 to 2.7 s, but the backlog then takes up to 17 s to drain. These runs were not profiled. Two causes are likely:

- A source task was about a third of a core, since a worker had two. The survivor that gets one is saturated until the planner acts, and its replay executed for 0.3 to 0.9 s. More shards would divide both.
- Tasks of the later chains executed for up to 0.7 s in their replays, on survivors that had run only source tasks. Their own tasks then fall behind, with little spare time to recover.

Not built: promoting a standby during the 2.1 s of a suspicion, which would save a pause its replay, and a second live host for each chain.

## What a survivor spends its time on

A profile of four one-core workers at 650,000 positions/s, on a busy host, showed two costs after a kill.

- A promoted or moved task [ran in large batches](cold-reads.md#when-large-batches-pay) until its files were local, and its reads of legs took two to four times as long. That is fixed.
- C2 took 12 to 21% of a saturated survivor for six seconds, while under 14% of the core ran code that was not optimized. A lower priority would shorten the catch-up.
  It was not tried again: a process cannot raise it afterwards without privileges, and [an overloaded new JVM needs it](moving-tasks-to-a-new-jvm.md#what-a-new-worker-spends-its-time-on).

## The last runs

The command above ran with `--duration 76s`, and with 24 or 48 shards in turn, on `f7589909` with the changes to batches and to the connections of recoveries. The noisy cluster below had the other 12 CPUs.
A delay is the latest alert of the trace within 24 s of its fault, since the report merges faults unless the backlog ends between them. The old build did not run beside them, so a gain over the table above is not established.

| Shards | Mean busy share | Kill, s | Kill of the leader, s | Pause, s | Events per CPU-second |
| --- | --- | --- | --- | --- | --- |
| 24, the default | 0.66 | 0.8 | 1.7 | 3.5 | 312,000 |
| | 0.71 | 1.6 | 2.6 | 4.2 | 284,000 |
| | 0.80, on a slow host, and 7 s behind before the first fault | 10.8 | 11.3 | 15.0 | 217,000 |
| 48 | 0.70 | 3.3 | 1.4 | 3.6 | 265,000 |
| | 0.71 | 2.0 | 6.0 | 6.6 | 263,000 |
| | 0.83, on a slow host | 2.6 | 7.5 | 14.0 | 205,000 |

- **Wrong guess: more shards shorten the catch-up.** They cost 5 to 16% of the throughput and showed no shorter delay, so the default stays. The test was weak: only two of the 18 failed workers had source tasks, since the benchmark chooses the one with the most tasks.
- With 24 shards, the fence came after 0.1 s, 0.5 to 0.6 s for the leader, and 2.2 s for a pause. The last task served after 0.5 to 1.0, 1.3 to 1.6, and 2.5 to 3.1 s. So the leader's kill misses its target before any catch-up.
- After each of the four kills with 24 shards on a quiet host, alerts of 23 or all 24 input partitions were late. [One worker still has most of a small chain](output-share.md).
- A restarted worker ended its warm-up 12 to 23 s after the kill. In the quiet runs with 24 shards, alerts were 0.6 to 1.4 s late at most while its first tasks and the repacking followed.
- The 46 moves to a standby took 73 to 116 ms in each run's median, and at most 375 ms. The longest pause of any move was 0.8 to 1.7 s per run.

### Noise

```sh
bin/ebb bench fleet --workers 8 --rate 950000 --trucks 200000 --legs 2 --noise-gain 1 --warm-up 50s --duration 80s
```

| Six runs, in the order of their load | | | | | | |
| --- | --- | --- | --- | --- | --- | --- |
| Mean busy share, with the noise | 0.66 | 0.68 | 0.69 | 0.71 | 0.75 | 0.76 |
| Late windows of 8 | 3 | 2 | 2 | 0 | 8 | 7 |
| Worst p99, ms | 1,109 | 594 | 319 | 264 | 5,681 | 2,859 |

The target was no late window. The last two runs had the slow host, on which their generators fell over 2 s behind.

## Moves as clients see them

`ebb scale` went through 4, 3, 2, 4, 3 and 2 one-core workers on a busy host. The figure is the latest alert of a moved partition within 2 s of its move, less that of an earlier 2 s. Each row is one run.

| Producers | Moves | Median | Longest |
| --- | --- | --- | --- |
| Java, 100,000 positions/s; no late window | 25 | 64 ms | 258 ms |
| librdkafka 2.0.2, 60,000/s, the documented settings | 34 | 337 ms | 1,229 ms |
| Those and `topic.metadata.refresh.fast.interval.ms=10`, on a busier host | 35 | 224 ms | 771 ms |

## A producer that does not catch up

An independent script cuts the power of one of three workers, with fsyncs of 50 ms and 17 MB/s from one producer with two requests in flight. On `4282dd89` the tasks serve within 4 s, and the history is exact.
But the latest record is 6.8 and 6.1 s late at the fault, and 8.6 and 6.9 s late 14 s afterwards, while the busiest worker is at 72 and 62%. Throttling nearly stops after 10 s, and the admitted rate stays at about the offered one.
So the producer's round trips seem to limit it. That is not established, and it is not fixed.
