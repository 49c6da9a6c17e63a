# An independent check of the promises

The [fault tests](fault-tests.md) check value state, lists and timers. They have no windows, joins, tables or outside calls, and their worker count is set by a command.
So a second harness was written from the documents, with its own pipeline, clients, S3 mock and checker. It is not part of the repository.

## Method

- **Cluster.** Six or nine `ebb node` processes, each in a network namespace, with three to six workers. A seed chooses dedicated coordinators, a standby pool or commands, zones, cores, an ingress chain and task standbys.
- **Load.** 600 events/s over 3,000 uneven keys, open loop, from two Java producers, librdkafka 2.0.2 and HTTP, and two further inputs. The cost per event is a square wave, so the planner scales out and in.
- **Reads.** A consumer of all 18 output topics, a final second pass, groups of both protocols, HTTP reads and state queries.
- **Faults.** 30 kinds, up to three at a time: kills, pauses, silent losses of a node, a zone or all, cuts in one or both directions between nodes, clients and the store, failing S3 requests, old and empty disks, SIGTERM and deploys.
- **Checker.** It computes each stage's outputs from the sent events: hash chains, dead letters, timers, five kinds of windows, three joins, deduplication, lookups, `mapAsync`, `combine` and a counter. It found all eight faults that were planted in a history.

It does not cover lost unsynced writes, clock jumps, full disks, backups, connectors or KafkaJS.

## Results

| Commit | Runs | Events | Faults | Result |
| --- | --- | --- | --- | --- |
| `28a7b922` | 3 | 482,060 | 34 | The first and the third finding below |
| Up to `0d804b53` | 6 | 841,254 | 142 | The second finding. Every answer was right. |
| `4282dd89` | 3 | 388,688 | 50 | Every answer was right, and no record was late, through 1,348 migrations and 35 changes of the worker count. |

- [A replaced owner reported a sequence gap](../bugs/clients/gap-at-a-replaced-owner.md), which failed 16 valid records.
- [A coordinator was allocated as a worker](../bugs/coordination/coordinator-allocated-as-worker.md).
- With 3.3 ms of blocking per record, a backlog did not clear in 4.5 minutes, on three times the needed workers. Later runs made the records of a backlog cheap, so they say nothing about that.
  A second such run, on `185427f9`, had 72 late records of a producer that was minutes behind. Its history was not kept, and the cause is unknown.

## Delays

These are single faults of 7 s, with five workers and 300 events/s, at `743fd632` on five CPUs and at `0d804b53` on 14 shared ones. The 108 tasks kept the workers about 0.3 to 0.6 busy, and p99 without a fault was 314 and 571 ms.
So the delays are upper estimates, and say nothing about P5.

| Fault | Runs | Fenced after, s | Latest output, s |
| --- | --- | --- | --- |
| A worker is killed | 2 | 0.0 | 1.2, 1.6 |
| A worker is paused, or loses power | 3 | 2.2 | 3.4 to 4.3 |
| A worker cannot send, or cannot receive | 3 | 1.0 to 2.3 | 2.9 to 4.7 |
| A worker is cut off in its first 20 s | 1 | 6.0 | 7.0 |
| The leader is paused or cut off | 3 | 2.2 to 3.2 | 3.5 to 4.3 |
| Two workers are cut off from each other | 3 | 2.7 to 2.9 | 3.1 to 4.3 |
| A worker is cut off from the clients | 3 | 2.8 to 4.3 | 3.4 to 4.8 |
| Half of the S3 requests fail | 1 | | 0.6 |
| The store is cut off from all nodes, or from one | 2 | | 7.2, 8.7 |
| The leader is killed, and tasks move to its new process 18 s later | 1 | 0.5 | 8.2, during those moves |

- A store outage delayed some keys for its whole length. Tasks had moved before it, and a moved task downloads only the files that it reads often.
- A quarantined worker counts as silent, so windows wait for over a minute after its failover. Four failovers within 90 s, three of them quarantines, held them for 162 s.
- Without faults, the longest pause of 350 migrations was 1.2 s, on CPUs that were shared with a load average of 88. In the single-fault runs it was 0.9 and 1.5 s.
