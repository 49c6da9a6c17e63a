# Relayed shuffles

## Problem

A worker sent one frame per peer and flush interval. On one-core VMs a message costs about 280 µs of machine
CPU, so a few dozen peers fill a core. With the same load per worker, mean machine CPU was 64, 68, 74 and 85% at
10, 20, 40 and 80 workers. The tables are in docs/scaling.md.

## Options

| Option | Outcome |
| --- | --- |
| Relays that acknowledge hop by hop | Not built. A relay would have to log, or its receipt would be a false promise. |
| Tunnels: the existing frames and receipts, end to end, inside packets that relays forward blindly | Built. `PeerLink` and `HandoffReceiver` see an ordinary `Connection`, so the protocol and its model are unchanged. |
| Phases aligned by the wall clock | Not built. The VMs' clocks differ by tens of milliseconds, which is a whole flush interval. |
| Each bundle says when its sender ticks next, and relays send just before that | Built. At 150 workers p50 was 91 to 100 ms relayed and 99 to 124 ms direct. Its gain over forwarding at the relay's own tick was not measured. |
| The planner chooses per edge | Not built. Links are shared by all edges, and a worker knows its frames a second before the planner does. The report still counts logical peers and real messages, so the planner learns the lower cost per link. |

## What each change gained

| Change | Measured |
| --- | --- |
| Relays, 150 VMs | Alert p99 from 452-1,450 ms to 205-307 ms in the four warm periods. Mean CPU fell by only 3 to 13 points, but the busiest worker's from 98-100% to 76-85%. The tail comes from the few workers with hot keys, to which everybody sends. |
| Relays, 80 VMs at a higher load | Mean CPU from 83-86% to 75-77%. The slowest machines stayed saturated either way, and p99 was 4 to 20 s. |
| Caching the log's replica ring | It was 21% of the simulation's profile at 200 workers. At 1,000 it is now below 2.3%, the last line that I printed. |
| Pacing route broadcasts above 32 sessions | Not measured by itself. |
| Fewer default shards above 64 workers | Not measured: 5,320 tasks instead of 10,000 for the fleet at 1,000 workers is arithmetic. |
| Holding checkpoint commits for 50 ms on the leader | 25 and 22% of three cores without, 20 and 15% with, in alternate periods and with JIT compilation still falling. Dropped, because main had meanwhile got the same with 200 ms. |

The VM runs used the first version, with a fixed receipt timeout and four connections per frame of the limit,
and one patch: `RelayPolicy` set its limit to infinity and ignored requests whenever
`System.currentTimeMillis() / 40000` was even. The VMs belonged to a network of over 256 machines, which delays the
first packet to a peer after 30 s of silence. That hurts the start of each direct period.

## Failures and wrong guesses

- **A stuck channel**, found by seed 373 of that build. When a path changes, the old link stays open for its
  receipts. Slice 6 overtook slice 5 and was refused, which started a new attempt. Then the old link failed, and
  the failure of 5 was ignored as obsolete. `Channel` now also accepts a failure below its last rewind. Nothing was
  lost, but nothing moved either. I found the cause by reading, and 4,500 seeds have passed since.
- **The simulation was one CPU.** Every clock read cost all machines 1 µs, so 200 workers saturated virtual time.
  The accident showed that fixed 1 s timeouts make an overloaded cluster send everything again, so the timeout
  now follows the mean delay of receipts.
- **The fleet is not all-to-all.** I expected over 80 frames per flush at 80 workers and saw under 40, probably
  because a driver's key mostly hashes like the truck's. The limit on connections turned relays on, not that on
  frames, and at 80 workers only after three minutes. It is now three connections per frame instead of four.
- **Ten adjacent workers** that never return take all copies of some logs with them, since replicas are ring neighbors.
- The load at 80 workers was too high for a placement that ignores machine speed, with up to 21% stolen time.
  Waiting for the shared cluster and a wrong option left budget for 150 workers and not for 200.

## Left alone

- Slice headers, at about 15 bytes for a record of 30. At 1,000 workers and 2 million events a second a record
  has 500 µs, and four copies of its header cost under 1 µs. This is an estimate.
- Channel memory and positions in checkpoints. They grow linearly per task, and were not in the profile at 1,000
  workers, but that run was too short to open most channels.
- The leader's 15 messages a second per worker: 3 log descriptions, 2 heartbeats, 1.6 commands, a report, half a catalog
  query, and 7 answers. Sending the periodic ones with the heartbeat is the next step.
- Kafka metadata, which is linear in the partitions per request.
