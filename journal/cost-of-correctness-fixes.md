# What the fixes of revision 3 cost together

`bin/ebb bench fleet` ran alternately on 312eaa11 and a later commit, at 200,000 events/s on three workers, on an otherwise idle 32-core AMD EPYC virtual machine. Every run was correct.

| Series | Commit | Events per CPU-second | p99 in ms | The generator's and checker's CPU-seconds |
| --- | --- | --- | --- | --- |
| 1 | 312eaa11 | 237,046; 180,589; 255,610 | 145; 156; 138 | 18.3; 22.8; 17.7 |
| 1 | 01915c6c | 176,923; 197,049; 151,404 | 157; 152; 168 | 24.2; 20.7; 27.3 |
| 2 | 312eaa11 | 230,030; 228,487; 195,631; 250,851 | 147; 186; 151; 141 | 17.7; 19.3; 23.1; 18.0 |
| 2 | bdf794c5 | 213,998; 200,841; 178,743; 204,322 | 147; 147; 207; 150 | 19.9; 19.0; 22.0; 20.2 |

The second series' median is 12% lower, and each of its four pairs is lower, by 7 to 19%. Which fixes cost that was not measured.

The first series' median is 25% lower, but its generator slowed down as much. In both series, single runs waited over 20 s for their host's CPUs.
