# Pacing producers

Statements about clients come from the source of kafka-clients 4.4.0 and of librdkafka's `rdkafka_broker.c`.

## The problem

On one-core VMs, a packet that arrives alone costs 140 to 300 µs, and clients sent almost half of an idle worker's packets.
A producer with `linger.ms=10` sends up to five requests per flush interval, and each splits its records over all of the worker's partitions.

## Options

| Option | Result |
|---|---|
| `throttle_time_ms` until just before the tick | The first plan, dropped after reading `NetworkClient`: it logs a warning for every throttled response. |
| Keep the window of five full, and release one response per tick | Acknowledgements take five intervals. A pool of threads that each await `send()` looks like a stream, and would run five times slower. Used only at [ingress chains](ingress-chains.md). |
| Release all responses just before the tick | Chosen for every streaming client. It aligns requests, and does not reduce them. |
| The same, and keep one response of a window of two | Chosen for the documented Java setting. One request per tick, and one request may miss a tick without blocking the next. |
| `TCP_QUICKACK` after each read | A worker was 0.266 busy against 0.239. |
| A pause of up to 3 ms before each poll, to read in larger bursts | 0.252 against 0.239. Both alternated every 3 s within one run of 11 workers at 5,000 events/s. |

A paced request still takes three packets. Its TCP acknowledgement cannot wait for the next response, which is over 40 ms away.

## Wrong guesses

- **The benchmark did not have the problem.** Each of its producers wrote only a sixteenth of the partitions, so the first runs
  had 30 kB batches and a third of the connections. `--all-partitions` corrects that.
- **A fixed 8 ms for the client's reaction.** Generators at 75% CPU took 13 ms in the median, and about 50 ms at p99.
  With a bug that made a missed tick cost two, alert p99 was 305 to 308 ms. The lead now tracks that percentile. With both fixed, two
  windows had 264 and 278 ms and the first 370, while the median rose from 163 to 178 ms.
- **A fixed size for "full".** A large batch is not a full one, and `batch.size` is not in the protocol. The connection's largest batch now estimates it.
- **Per-batch work matters.** Parsing, validating, decompressing and admitting were 9% of the loop at 600,000 events/s, so batches
  remain separate inputs in memory. Only their log headers became differences, whose gain was not measured by itself.

## Measurements

`benchmarks/measure-machines`, with 12 one-core AMD EPYC VMs, 72 shards placed evenly, a flush interval of 70 ms, 100,000 trucks,
and 16 producers on two four-core VMs. Each row is one run with 20 timed seconds per rate, and every answer was correct. Similar runs
differed by 15% or more as the hosts' load changed, and the JVMs were still compiling. Packets are the reliable column.

| Producers | Cores at 600,000/s | Client packets/s per worker | Alerts in two windows, ms: mean p50; each p99 | Cores at 5,000/s |
|---|---|---|---|---|
| Java, five in flight, pacing off | 8.6 | 1,232 | 208; 868 and 735 | 3.9 |
| Java, documented settings | 7.1 | 717 | 184; 414 and 284 | 3.3 |
| Java, default settings | 8.9 | 1,587 | 173; 453 and 359 | 3.6 |
| Java, with TLS on all ports | 8.4 | 3,550 | 235; 1,037 and 816 | 3.5 |
| 100 Java producers, which saturated their machines | 7.6 | 1,433 | over 4,000 | 4.2 |
| librdkafka 2.0.2, documented settings | 6.3 | 1,277 | 247; 755 and 409 | 2.5 |
| librdkafka, default settings | 7.6 | 827 | 370; 670 and 738 | 3.3 |

On 11 workers at 550,000 events/s, 24 shards took 6.1 cores and 144 took 7.7: 27% more, against a goal of 15%.
The default for `--max-workers 36` fell from 144 to 72.

Synchronous Java clients were timed on one machine, with an interval of 70 ms. A cycle took 69 to 76 ms for one thread, with one record or a flush of
2,000, and with or without a pause of 20 ms. It took 87 ms with two threads, and 71 ms with twenty.

## librdkafka

It has the worst latency. A request holds one partition, and five may be in flight, so 18 partitions on a worker take four commits.
Commit `979575ec` gave such a worker one tick per five partitions. These runs had four workers at 100,000 events/s:

| Partitions per worker | | Cores | Alert p50 | p99 of three windows |
|---|---|---|---|---|
| 18 | Paced | 2.0 | 298 ms | 945 to 987 ms |
| 18 | Extra ticks | 2.5 | 227 ms | 690 to 814 ms |
| 4 | Paced | 2.0 | 191 ms | 317 to 383 ms |
| 4 | Pacing off | 1.9 | 191 ms | 295 to 382 ms |

The extra ticks cost 28% and still missed 300 ms. On 11 nearly saturated workers, p99 rose to seconds. They were removed.
With four partitions per worker, the generators' machines were saturated, with or without pacing, for a reason that was not found.
So pacing showed no gain for librdkafka.
Not tried: advertising a worker as several brokers, each with a port and so a window of its own.

## With waves

[Waves](waves.md) removed the lead. A request that has waited for its window now starts a round, so librdkafka gets up to three commits per interval.
That alone gained nothing. Its debug log showed why: four of five responses took two commits. librdkafka 2.0.2 leaves Nagle's algorithm on, so the
rest of a burst waited for the first request's delayed TCP acknowledgement. The gateway now sets `TCP_QUICKACK`, only for such clients.
With `linger.ms=80`, a partition that has just been sent no longer takes another's turn.

Four VMs at 100,000 events/s, with nine partitions on each of two source workers. Each row is one checked run of five windows.

| Producers | Machines | Cores | p99 of the windows, ms |
|---|---|---|---|
| librdkafka, `linger.ms=10`, common ticks | A | 1.83 | 706 to 790 |
| The same with waves | A | 2.13 | 709 to 880 |
| And `TCP_QUICKACK` | B | 2.04 | 386 to 701 |
| And `linger.ms=80`, now the documented setting | A | 2.09 | 198 to 254 |
| librdkafka, default settings | A | 2.72 | 665 to 966 |
| Java, documented settings | A; B | 1.47; 1.39 | 151 to 204, and once 543; 160 to 182 |
| Java, default settings | A | 2.10 | 176 to 200 |
| Java, with TLS | B | 1.47 | 168 to 180 |
| 100 Java producers, which saturated their machine | B | 2.19 | 768 to 1,260 |

librdkafka's defaults remain the worst. On one machine at 8,000 events/s, their p99 fell from 965 to 409 ms.

Reading found two further faults, whose gains were not measured. On a connection without an earlier bulk load, every paced batch over 4 KiB counted as full.
And a worker that was two intervals late took its own delay for a pause of the client.

## The backoff held full batches

A producer that needed a little more than one full batch per interval sent a small rest after each. That started the backoff of one second, during
which it got one batch per interval, and its records queued. A batch of 64 KiB or more now ignores the backoff. In one run each of
`bin/ebb bench fleet --workers 3 --trucks 50000 --legs 1 --rate 450000`, the p99 fell from 578 to 178 ms, for 2% more CPU time.
A producer with a smaller `batch.size` can still be held in this way.

## Full batches of the default size

The backoff after a batch that only seemed full also held a default Java producer, whose 16 KiB batches really were. Two such batches
within 10 ms now end it. With one producer at 100,000 events/s and three workers on a busy machine, the p99 of three windows fell from
374-388 ms to 132-180 ms, in one run each. Before the change, that producer could not sustain 250,000/s, which was not measured again.
