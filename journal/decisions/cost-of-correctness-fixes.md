# What the fixes of revision 3 cost together

`bin/ebb bench fleet` ran alternately on two commits, at 200,000 events/s on three workers, on an otherwise idle 32-core AMD EPYC virtual machine. Every run was correct.

| Series | Commit | Events per CPU-second | p99 in ms | The generator's and checker's CPU-seconds |
| --- | --- | --- | --- | --- |
| 1 | 312eaa11 | 237,046; 180,589; 255,610 | 145; 156; 138 | 18.3; 22.8; 17.7 |
| 1 | 01915c6c | 176,923; 197,049; 151,404 | 157; 152; 168 | 24.2; 20.7; 27.3 |
| 2 | 312eaa11 | 230,030; 228,487; 195,631; 250,851 | 147; 186; 151; 141 | 17.7; 19.3; 23.1; 18.0 |
| 2 | bdf794c5 | 213,998; 200,841; 178,743; 204,322 | 147; 147; 207; 150 | 19.9; 19.0; 22.0; 20.2 |
| 3 | 07a910fa | 208,915; 209,722; 211,898 | 152; 149; 148 | 18.6; 18.4; 20.2 |
| 3 | a81fd032 | 201,195; 196,382; 181,136 | 150; 159; 148 | 20.0; 21.3; 20.9 |

The second series' median is 12% lower, and each of its four pairs is lower, by 7 to 19%. Which fixes cost that was not measured.

The first series' median is 25% lower, but its generator slowed down as much. In the first two series, single runs waited over 20 s for their host's CPUs.

The third series has the fixes after the second, such as more clock reads after a yield, and a scoped value per sink record. Its median is another 6% lower, and the ranges do not overlap.
Its generator used 12% more CPU time too, so the host may explain some of that.
