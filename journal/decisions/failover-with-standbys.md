# Failovers and moves with standbys

**Target.** At a load of 0.65, no alert is later than 1 s after a kill, or 3 s after a pause. Both are missed at full size. Every answer of the runs below was correct.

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

## Moves as clients see them

`ebb scale` went through 4, 3, 2, 4, 3 and 2 one-core workers on a busy host. The figure is the latest alert of a moved partition within 2 s of its move, less that of an earlier 2 s. Each row is one run.

| Producers | Moves | Median | Longest |
| --- | --- | --- | --- |
| Java, 100,000 positions/s; no late window | 25 | 64 ms | 258 ms |
| librdkafka 2.0.2, 60,000/s, the documented settings | 34 | 337 ms | 1,229 ms |
| Those and `topic.metadata.refresh.fast.interval.ms=10`, on a busier host | 35 | 224 ms | 771 ms |
