# Many shards, stages and connections on one worker

## Problem

At `7cd95514`, the fleet with 4,000 shards had a p99 of 20 s on three workers at 5,000 positions/s. 640 shards cost 1.8 times as much as 64, and
70 stages 16 times as much as 7. A cluster took 4,096 client connections. The targets were 300 ms, 1.15 times, linear, and 20,000 a worker.

**Both targets for shards are missed, so the default shard count stays.** The stages are linear, and connections are bounded by memory.

All runs were on a shared AMD EPYC VM with 32 CPUs, whose load average was 20 to 70. One build's CPU time varied by half between runs, so only ratios count.
The gains of the single changes were not measured separately: the shares below are from profiles before them. "Before" is main just before this work.
Other changes landed in between, above all [longer intervals of checkpoints and cuts](cluster-cost.md) and a faster data path.

## Stages

One worker, 24 shards, 100,000 keys, and a counter per stage. One producer sent what it could, which did not saturate 7 stages. One run each, with every count right.

| Build | 7 stages, µs of the cluster per record | 70 stages | Ratio | Ratio of the worker's loop alone |
| --- | --- | --- | --- | --- |
| Before | 2.7 | 67.5 | 25 | 26 |
| After | 2.5 | 17.2 | 6.8 | 8.5 |

A cell's column is its table's number, and had 7 bits. Each stage opened four timer tables, so about 30 stages used them up. Timer tables now open at their
first use, and the unused sign bits of a cell's two header bytes give 511 columns. Stored rows read as before.

**Wrong guess: that was the whole cause.** With all 70 values in a row, the search for a cell took 30% of the cluster's samples, since each stage scanned from the start.
A search now continues at the row's last cell (`RowCursors`), which left 6%. Repeats of a key in a batch must share the cursor, as a write through one moves the cells of the other.

## Shards

`ebb bench fleet --shards N --rate R --legs 1`, with 40 or 45 s of warm-up. Cells are % of a core for the cluster, without the compilers' threads. Every verdict was correct.

| Build, positions/s | 64 shards | 640 shards | Ratio |
| --- | --- | --- | --- |
| Before, 5,000 | 30; 45 | 97; 105 | 3.2; 2.3 |
| After, 5,000 | 45; 48 | 76; 79 | 1.7; 1.6 |
| After, 100,000 | 80 | 137 | 1.7 |

The first run had a quieter machine. With the compilers, the later ratios are 1.4, 1.4 and 1.6. The checker's and the generator's CPU time at 640 shards fell
from 7.6 to 4.2 s per 20 s, which is that at 64. From 257 shards, every record also takes the handoff of an [ingress chain](ingress-chains.md).

With 4,000 shards, three workers on CPUs of their own, 5,000 records/s, and one run each:

| Pipeline | Tasks | p50 | p99 | Cores |
| --- | --- | --- | --- | --- |
| The fleet | 12,500 | 99 ms | 538 ms, and 334 to 663 ms by window | 1.6 |
| Two keyed chains with event time | | 101 ms | 457 ms | 1.4 |

| Cost | Share before | Change |
| --- | --- | --- |
| Ticks of idle tasks, and the polls of standbys and checkpoints | 12.5% at 640 | Tasks sleep, and passes are paced. |
| A fetch watched and read every partition | 6.6% at 640 | Readers outlast a request, and clients get fetch sessions. |
| Reports; the state engine's tick | 9% and 4% at 4,000 | Nearly idle tasks and stores take turns. |
| The memory budget passed all stores four times per 32 kB written, and per flush | 1% at 640, and quadratic | The passes wait for a growth in proportion to the stores. |
| A round passed its finished tasks after each turn | Quadratic, by reading | It removes them. |
| A rejected commit of checkpoints became one per task, each with a pass over all bundles | 26% at 4,000 | It is bisected, with one pass at the end. |
| After 2 s, each further capture of a long round got a bundle and a Raft entry of its own | 9% at 4,000, inferred | The timeout starts after the last request. |
| The leader sought a log's least needed index per commit; a status passed all reports twice per chain | 3% and 2% at 4,000 | An ordered count; sums per report. |
| Arrays with a slot per shard in each task; 7 kB of prefetch buffers, a 32 kB index and 32 kB pages per store | The heap was exhausted at 4,000 | All start small or sparse. |
| Every run kept a file open | 10,400 descriptors on one worker | Beyond 1,024, idle files close. About 1,100 remained. |

### Wrong guesses

- **Sleep alone would do.** An overloaded worker woke all tasks for each late tick and kept them awake while it throttled, which sustained the overload. Only tasks that track producers now wake for that.
- **Any small task can defer its report.** The status then showed windows 4 s late that were not, probably as the leader takes a source's reports without records for blocked producers. Sources now report at once. The event-time run after that change showed no such window in its timed phase.
- **A longer report interval** would also spare the leader, but several of its timeouts assume one second. Not built.
- A producer with `batch.size=65536` got 1,100 records/s into 500 partitions, and 5,000 with 2,048. Probably its open batches took all of `buffer.memory`.

### What is left

A block holds one or two records at these counts, and its cost is cache misses on some fifty objects. No engine method has 2% of the loop's samples. Removing idle costs cannot reach
1.15. That needs a task that runs several shards as one block, and splits when the cluster grows. It changes ownership, channels and partitions, and was not built.

In a failover, each task opened its own connections to the log's replicas. With 4,000 tasks, they exceeded a port's 1,024 unauthenticated connections and had to retry.
A worker's readers now share eight connections to each replica (`RecoveryConnections`). Multiplexing one connection would have changed the protocol, and a replica reads serially anyway.
A timeout also fails the calls that are queued for that replica, since each would otherwise wait for its own.

## Connections

The limit is one connection per 40 KiB of heap, and 80% of the file descriptors. The 40 KiB are an estimate for TLS and a request in flight. A refusal at `accept` cannot tell a producer
from an operator, so the limit applies at the first write or read, and each role has a share below the total. Records with `acks=0` on a refused connection are still stored.

This machine allows a process 20,000 descriptors, so **20,000 connections were not measured**. Of 15,000 idempotent producers without TLS, one worker took its limit of 13,600, with
50 MB of live heap in all. At 3,000 requests/s, acknowledgements had a p99 of 44, 245 and 69 ms in three passes. `kcat` listed and consumed meanwhile, the status named the refusals, and the log had one warning.

## Many workers

`tools/simulate --large 400 100` was profiled through its first four phases, and stopped before its check of the outputs. A worker had 376 messages/s and 18 handoff peers, and the leader 17 messages/s
for each worker. Standbys added about one message/s to a worker, and no cost that grows with the others. That workload has no watermarks.

| Finding | Change, not measured again |
| --- | --- |
| Each log writer passed all members several times per plan of its spare segments: 9% of the samples. | It looks replicas up, and passes the members only when they change. |
| Replicas asked the leader about each writer every 2 s: 35% of the leader's messages. | The period grows by 2 s per 64 members, up to 20 s. |
| The placement of standbys passes all tasks each second: 4% of a cluster with 12,500. | It runs once per 3,000 tasks, in seconds, and seeds more at once. |

Each worker still passes all members once a second for its traffic, and the watermark aggregator all tasks per summary. The interval of each relayed chain, and the moves after a restart, were not addressed.
