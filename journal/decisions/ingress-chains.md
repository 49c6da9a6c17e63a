# Keeping clients off a thousand workers

With a partition per shard, a producer of a 1,000-worker cluster has 1,000 connections and 2,000 open batches.

| Option | Result |
|---|---|
| Some workers lead all partitions, and forward batches | No further commit, but batches stay tiny, and splitting them by key would break their sequence numbers. Not built. |
| An ingress chain that forwards raw records | Never limits parsing, but records cross the network unparsed, and reach their key in two handoffs. Not built. |
| End the source chain at its first `keyBy` | Chosen. Misrouted records already took this path, so the protocol is unchanged. |

No stored format changed. A layout has ingress chains if its first chain has fewer shards than another, which was impossible before.
A partition per four workers assumes that the stages before the first key are at most a quarter of the work.

## What the first run showed

The first version also gave each output topic a chain. On 200 machines with 50 partitions and an interval of 46 ms, every answer
was correct, but alerts had a median of 320 ms and a p99 of 727 ms.

- Five chains do not fit in 300 ms. Outputs now stay in their chains, unless the pipeline asks otherwise with `startNewChain()`.
  By default, a consumer of all partitions therefore still connects to most workers.
- About 300 ms of that p99 lay at the producers. An acknowledgement waits for the handoff, so a window of five that leaves within one tick
  blocks the next ticks. It is now spread over five ticks.

Acknowledging at the ingress log would be faster. A later record that enters through another partition could then overtake an acknowledged one.

After both changes, 11 workers with 12 partitions, 300,000 events/s and an interval of 70 ms had a median of about 227 ms, and a p99 of 301 to 378 ms.

## Bursts of acknowledgements

On 80 relayed workers with 25 partitions and 150,000 positions/s, alert p99 was 503 to 624 ms. The acknowledgements of several ticks became ready together,
and the pacer took the silence before them for a client that had stopped. So producers sent 200 ms of records at once, which delayed the next acknowledgements
alike. A connection with five requests in flight now gets one response per tick, decided when the response leaves. A second run, of a slightly later build, had
275 to 294 ms at an interval of 60 ms. The traces' p90 fell from 300 to 166 ms at 50 ms.

The default limit fell from 256 to 128 workers. A producer's network thread took a third of a core for 60 workers, or about 23 ms of each tick, and
the planner booked 7 to 11% of a core for clients on each worker that has them. The two layouts were not compared at 200.

## Consumers

| Option | Result |
|---|---|
| An output chain for each topic, and one for dead letters | Not built. It changes layouts, and a dead letter's partition names the task that replays it. |
| Proxies by partition number | Not built. Each would poll hundreds of owners. |
| Proxies by the owner's id | Chosen. Each owner has one, and any worker can serve any partition, so a move needs no redirect. |

With 960 workers, the checker's consumer had 66 connections.
