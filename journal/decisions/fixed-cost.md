# A worker's fixed cost, and the flush interval

## Problem

On 14 one-core VMs, a worker at commit `7cd95514` took 0.22 of a core whatever its rate. A C++ program with the same traffic and syncs took 0.06,
and with an interval of 50 ms had a p99 of 145 ms instead of 240. For Ebb a shorter interval made more windows late. The target was 0.10 at 50 ms.

**It is missed, and the interval stays at 100 ms.**

## Method

All figures are from `benchmarks/measure-fixed-cost` on shared AMD EPYC VMs with 32 CPUs, and every answer was correct. It gives each node a CPU and
a network namespace. It has no tunnel, so a packet costs far less than on the one-core VMs, and none of these changes was measured there.

*Noise* is a program that takes from each CPU what 13 of those VMs lost over time, and 12% for their tunnel. I raised that to 13.3% at 70 ms and to 15% at 50 ms,
since the C++ program's cost there rose by 0.02 to 0.06. Those two shares are assumptions.

## One round

A source worker at 50 ms, with six workers, eight producers, 36 shards and 5,000 positions/s, took 10.3% of a core, or 5 ms per round. From `perf` and async-profiler:

| Per round | Count | Share of the CPU time |
| --- | --- | --- |
| Packets | 44, of which 24 are the producers' | |
| Context switches; those that end an idle period | 36; 17 | |
| System calls | 93 | |
| Appends that it stores, as its own replica and for two others | 3 to 4, with a write, an inode write and a flush each | 30% |
| Producers' requests and responses, with their system calls | 8 | about 15% |
| Blocks of its six tasks | 6 | 11% |
| Sending its entry, taking the three answers, sending handoffs | 1 | 14% |
| The loop's `epoll` calls | | 7% |
| Ticks and other timers | | 8% |
| Compilers | | 7% |

The profile is flat below that level. The code of a round runs 20 times a second, on cold caches.

## What each change gained

Six workers with noise, 12 producers, 440,000 and then 540,000 positions/s, at 50 ms. Three variants ran side by side on an otherwise idle machine,
three times. A range is that of the six phases.

| Variant | % of a core | Switches/s | Disk requests/s | Replica, % per 100 disk requests/s | Collector, % |
| --- | --- | --- | --- | --- | --- |
| Before, with the row codecs below | 43.0 to 52.1 | 1,072 to 1,237 | 193 to 223 | 1.80 to 2.22 | 0.56 to 1.61 |
| Appends on a strand | 43.1 to 51.4 | 836 to 1,016 | 188 to 235 | 1.66 to 1.96 | 0.58 to 1.78 |
| Also short time slices | 46.4 to 53.4 | 961 to 1,074 | 201 to 242 | 1.70 to 2.03 | 0.57 to 1.55 |
| Also a timeout of 33 ms instead of 17, and a young generation of 512 MiB | 40.3 to 45.9 | 716 to 784 | 151 to 171 | 1.74 to 2.01 | 0.18 to 0.28 |

- **Appends on a strand.** The replica's loop read an append, a pool thread wrote it, and the loop answered. Now each writer's connection has a thread that does all three.
  That saves a fifth of all switches, but only 12% of the replica's time, or 0.5% of a core. A bare write and sync take 190 µs here, half of an append.
- **The straggler timeout** was a third of the interval. Sources finish a wave further apart than 17 ms, so later chains committed twice. The longer one
  saves over a quarter of all disk requests, and did not raise the latency. At 100 ms the timeout is 33 ms anyway, so this left with the shorter interval.
- **The young generation** went from 128 to 256 MiB, and not to 512. At 500,000 positions/s on five workers, collections took 0.5 to 0.8% of a core instead of 0.9 to 1.9%. 512 MiB would save about 0.3% more, and its garbage would hide a call that fills the heap from the `Watchdog`.
- **Row codecs.** Each task defined its own hidden class for the rows of a state, 508 on one worker with 640 shards. The JVM compiled each, and again after every move.
  With one class per codec, C1 took 0.7% of a core instead of 5.9% a minute after the start, and the worker 48% instead of 65%. That is one pair of runs, one after the other.
- **Aligned timers.** By their periods, a worker's permanent timers now wake it 4 times a second instead of about 20. That is below what the benchmark resolves.

## The interval

Five workers with noise and 12 producers had 500,000, 600,000 and 700,000 positions/s for 30 s each, and then 5,000. The three intervals ran side by side, and
the builds before and after these changes took turns, three times. Both precede the faster data path. Cells have the three runs, and CPU time excludes the noise.

| Build, interval | Late windows of 9 | Median window's p99, ms | % of a core at 600,000/s | At 5,000/s | Switches/s at 5,000/s |
| --- | --- | --- | --- | --- | --- |
| Before, 100 ms | 4; 1; 2 | 229; 268; 217 | 55; 57; 51 | 9.2; 8.2; 8.6 | 499 to 514 |
| Before, 70 ms | 2; 1; 1 | 242; 258; 162 | 60; 62; 52 | 10.8; 9.3; 10.3 | 650 to 679 |
| Before, 50 ms | 8; 6; 2 | 622; 430; 144 | 77; 70; 58 | 15.3; 12.2; 12.9 | 960 to 1,002 |
| After, 100 ms | 0; 0; 0 | 258; 197; 203 | 61; 46; 48 | 8.8; 7.4; 7.9 | 398 to 406 |
| After, 70 ms | 2; 0; 0 | 274; 159; 161 | 65; 50; 50 | 11.2; 9.8; 9.8 | 512 to 531 |
| After, 50 ms | 2; 0; 0 | 218; 123; 146 | 71; 51; 57 | 13.1; 10.4; 11.7 | 668 to 683 |

The host itself was busy in the first two runs before the changes and the first after them, so only the third runs compare the builds. At 100 ms the later build takes 0 to 8% less.

In the quiet runs, 50 ms lowers the p99 by 57 to 74 ms, but takes 11 to 17% more CPU time under load. On a busy host that cost outweighs the slack: in that run only 100 ms
had no late window. My guess was that the slack would win once later chains committed only once. Workers are what users pay for, so the default stays.

The commit "Try a flush interval of 50 ms" has that design, and the next one removes it. `--latency-limit 150ms` also gives 50 ms, with the shorter timeout.
The C++ program held its limit under heavy noise only with both a short interval and fast balancing, and that pair is not measured for Ebb.

## What did not help

| Idea | Result |
| --- | --- |
| A time slice of 0.1 ms for the append threads, by `sched_setattr` | They waited 5.4% of the time for the CPU instead of 9%. The median latency fell by at most 4 ms, and CPU time did not. Not kept. |
| `O_DSYNC`; no `fstat` before a write | 193 and 191 µs against 208, with three sleeps each, in a C program. My guess that `fstat` caused the inode write was wrong: this ext4 has no journal. |
| Writing on the replica's loop, as the C++ program does | Not built. Three writers would wait for each other's syncs, and a hung disk would block seals and probes. |
| Aligning every periodic timer | It also moves the first run of timers that an event starts, such as the reports of a silent replica. Failure detection missed a bound in the simulation. |
| Prompting the producers only every second wave | Not built. By calculation it has the cost and the latency of a 70 ms interval. |

## What is left

- **Producers** cause over half of a source worker's packets: a request, its TCP acknowledgement and a response each. Linux delays an acknowledgement by only 40 ms, so the next response cannot carry it.
- **Shards.** On three workers at 50 ms and 5,000 positions/s, 640 shards took 48% of a core, and 64 took 31% and then 20%. At one position/s they took 13 to 15% and 6.7%.
  Blocks then hold one record each, and three workers hosted all chains. Ticks of idle tasks were 2.5% of a core, and consumers' passes over idle partitions up to 5%.
- **Coordinators** add about 2% of a core, and the leader 4%. Raft's batching was not changed.
- **The log's 360 ns per event** is this fixed cost, and no cost per byte: the replica took 3.2% at 5,000 positions/s and also at 200,000.
