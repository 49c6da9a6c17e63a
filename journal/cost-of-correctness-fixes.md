# What the fixes of revision 3 cost together

`bin/ebb bench fleet` ran alternately on 312eaa11 and 01915c6c, at 200,000 events/s on three workers, on an otherwise idle 32-core AMD EPYC virtual machine. Every run was correct.

| Commit | Events per CPU-second | p99 in ms | The generator's and checker's CPU-seconds |
| --- | --- | --- | --- |
| 312eaa11 | 237,046; 180,589; 255,610 | 145; 156; 138 | 18.3; 22.8; 17.7 |
| 01915c6c | 176,923; 197,049; 151,404 | 157; 152; 168 | 24.2; 20.7; 27.3 |

The median is 25% lower, but the ranges overlap, and the last run waited 22 s for its host's CPUs. The generator slowed down with the cluster, and relative to it the
cluster took about 5% more CPU time. These runs do not settle the cost.
