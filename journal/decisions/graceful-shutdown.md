# Graceful shutdown

## Problem

SIGTERM was a crash. That is exact, but the latest alert came 4.9 s late after a worker's kill and 16.7 s after the
leader's, so a rolling restart paused keys for seconds at every node.

## Design

The scaler already had a `DRAINING` status, but it owns that status: it reactivates a draining worker when it needs one,
and releases it when it is empty. Neither suits a node that is about to restart.

| Option | Verdict |
|---|---|
| New statuses `LEAVING` and `DRAINED` | Not built. The log, the gateway and the planner would all have to treat them as `DRAINING`. |
| The node polls the admin API until it is drained | Not built. A replica could be placed on it between the answer and the exit, and a worker would load Jackson under load. |
| A cordon beside the status, and one repeated command that fences the node once nothing depends on it | Chosen. The check and the fence are one Raft entry. |

The command is rejected when too few nodes would be left. That also ends the drains when all nodes get SIGTERM together.
The leadership moves last, when the leader has no tasks, because a new leader's planner starts without statistics.

## Measurements

`bin/ebb bench fleet --workers 4 --fault 10:rolling-restart`, on 32 CPUs that other jobs shared, the workers' CPUs included.
A drain took 6 to 8 s in the calmer runs. Probably 5 s of that is the delay before segments are copied.

| Positions/s, trucks | Load average at the end | Successor | Latest alert | p99 | Longest migration pause | Verdict |
|---|---|---|---|---|---|---|
| 50,000, 40,000 | 78 | lowest id | 13.0 s | 7.1 s | 656 ms | correct |
| 50,000, 40,000 | 69 | lowest id | 4.3 s | 2.2 s | 983 ms | correct |
| 10,000, 5,000 | 29 | lowest id | 1,265 ms | 295 ms | 184 ms | correct |
| 10,000, 5,000 | 29 | lowest id | 999 ms | 322 ms | 849 ms | correct |
| 10,000, 5,000 | 17 | earliest join | 890 ms | 169 ms | 387 ms | correct |
| 50,000, 40,000 | 81 | earliest join | over 8 s | | | none: the load ended before the last restart |
| 50,000, 40,000 | 51 | earliest join | 841 ms | 252 ms | 422 ms | correct |

The first version gave the leadership to the lowest id, which in a rolling restart is a JVM that joined seconds before.
The 1,265 ms window began with that handover. The gain of choosing the earliest join is not isolated, since the machine was also calmer.
The second run had `nice -10`, which did not shield it: the kernel schedules sessions as groups.

Every node is cold at the end of such a restart, and compilation dominates: the cluster used 1.7 to 2 cores at
10,000 positions/s. The slow runs coincide with the machine's highest loads, and no run had idle CPUs. The last row is also of a later
commit, with a changed planner.

## Not tried

Starting the replacement before the drain, and waiting until a restarted node is warm before stopping the next.
