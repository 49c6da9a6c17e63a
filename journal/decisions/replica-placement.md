# Replica placement

## Problem

On 460 VMs, 46 workers with adjacent ids lost power. 14 logs had no replica left, 196 tasks waited until the machines returned, and alerts waited for 74 s. Destroyed machines would have lost acknowledged events.
The ring of replicas was sorted by `id % 16`, so the log of node 433 was on 433, 449 and 465 at any cluster size. The test had only checked ten adjacent nodes, and no spare segment.

## Options

| Order of the ring | Smallest span of a set's ids | Why not |
| --- | --- | --- |
| A stride of a third of the members | 2/3 of the cluster | Every change of the count changes every set, and an elastic cluster changes it every few seconds. |
| A random hash | 2 | Of 3,000 sets, about 80 lie within some tenth of the ids. |
| Disjoint groups of three | | A third of the sets, and so 28% instead of 60% for a loss when a random tenth of 1,000 machines is destroyed. But a join or a release regroups all later ranks, and spares need sets across groups anyway. |
| Reversed bits | About a quarter | It holds only for ids that start near 0, and launched workers get ever higher ones. |
| **A Fibonacci hash** | **Over a fifth** | |

By the three-distance theorem, neighbors in that order differ by one of three consecutive Fibonacci numbers, of which the smallest is at least 1/4.24 of the count. That holds for any range of consecutive ids, and a new member changes only its neighbors' sets.
Each preferred set and each spare contains two neighbors. `PlacementTest` checks the bound, and that there are 3*N* sets, for 10 to 1,000 members. It failed for the old order at each of the four sizes from 20 to 1,000 that were tried.

Up to ten members, the ring stays in the order of the ids. Any three of those span a fifth, and the fault tests that aim at a log's replicas name them by id: three of them lost their aim with the hash.

## Racks

`--zone ZONE/MACHINE` already spread over whatever the second part named, but then nothing named the machines of containers. A third part costs no stored format, since the name was always kept whole.

## Zones

A segment had one replica in each of three zones, so every logged byte crossed between zones twice. At AWS's list prices that was $43 of a real day's bill, against $15 for the workers.
One remote copy survives the loss of any zone too, since a seal needs only one replica that has not restarted. So the third copy now stays in the writer's zone, on another rack and machine if there is one.

| | Three zones | Two zones |
| --- | --- | --- |
| Remote copies of an entry | 2 | 1 |
| Any two machines, or any one zone, are lost | Nothing is lost. | Nothing is lost. |
| A zone is lost, and a further machine before the seals end | Nothing is lost. | A log whose only remote copy was there is lost. |

Sending one copy across and forwarding it within the remote zone saves the same bytes, but adds a hop to every commit, and has the same last row. With one node per zone, nothing changes.

`FailureDetectionTest` then missed its 2.5 s for a zone that is cut off. The one remaining replica must be copied before the seal, and the sealer spent one poll of 100 ms on waiting for a second response, and another on finding a target.
It now copies at once if all silent replicas are fenced.

## Standbys

A task whose standby is lost with it restarts from its checkpoint. Holders were a random sample of the chain's hosts, so a lost tenth of the cluster took a tenth of its tasks' standbys, and all of those of a small chain on adjacent workers.
Near ids now cost as much as a further core of load. This is a cost and not a rank like the zone, so that a growing cluster does not move the standbys that it has.

## Not covered

Without named racks, the bound needs consecutive ids. Holes widen the steps on the ring, and two steps can nearly cancel. Nothing here has run on VMs yet.
