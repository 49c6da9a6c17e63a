# The benchmark's checker

## Problem

Every timed run must have all of its answers verified, and a full day is over a billion positions
against 59 GB of legs. The checker cannot store the input, must not disturb the latency that it
measures, and must accept each output that the specification allows.

## Getting the input back

| Option | Why or why not |
| --- | --- |
| Read `telemetry` back from the engine | Trusts the engine with the evidence: a lost event would be missing on both sides. Not built. |
| Run the reference inside the generator | Puts its cost on the open-loop path, and needs merging between machines. Not built. |
| One seeded stream that draws a truck per event | A slice of the trucks has to draw the whole stream, so it parallelizes badly. Not built. |
| An independent stream per truck | Chosen. |

Each truck advances on the axis of the fleet's cumulative position count, by the inverse of its Zipf
share, and the inverse of the rate profile's integral turns that into a time. The trucks together follow
the profile without shared state. The generator merges them with a timing wheel. The reference takes one
truck at a time from start to end, so it holds the state of one truck per thread. A leg is a function
from index to point, and is never materialized.

Suppression looks as if it needs the depot's whole stream, but its state is per (depot, truck), and a
truck's candidates arrive in order. So everything except `low_score` and `number` is decided per truck.

The reference consumes events, not the generator's JSON. Tests close that gap: they parse the bytes that
the generator sent, with a parser that the specification's vectors validate, and feed those to an engine.

## `low_score`

Which position raises a level depends on how a driver's trucks interleave. Avoiding shared drivers would
make the answer unique, but would leave the scoring stage's fan-in untested. Searching for an
interleaving is exponential in the number of trucks. The checker uses interval bounds: the position's own
truck has a known sum before and after it, so the other trucks must have contributed a sum in a known
range, which must agree with how far earlier and later levels show them to have progressed.

This never rejects a legal output, and is exact for a driver with one truck. For several trucks it is a
necessary condition only: it ignores, for example, that points come in steps of up to 13. A dropped,
duplicated or reordered position still changes the rollup's checksum.

## Latency

The live p99 needs the scheduled send time of an alert at once, before the reference has run. `ts` gives
it, except for buffered uploads. Putting the send time into `seq` would have added incompressible bytes
to every record. Outages are instead a pure function of (seed, truck, time), so the receiver maps `ts`
to the send time with a few hashes.

Uploads need a limit. At full scale the hottest truck records 1,580 positions a second, so two minutes
offline would put 190,000 on one key: 11 s of CPU in the heavy profile, which no engine can spread. The
hottest tenth of the trucks therefore stays online, and an upload is at most about 1,000 positions.

The reference starts only after the output has been idle for 2 s, so it cannot delay a receipt on a small
machine. Its totals then say whether stragglers are missing, and it runs again if anything else arrives.
Received alerts are packed into direct buffers, so that the collector does not copy them.

## Measurements

One run each, on 32 virtual AMD EPYC cores that other jobs kept at a load average of about 20.

| What | Result |
| --- | --- |
| Reference, 400,000 trucks with 72 legs, 100 million positions, 8 cores, no received alerts to match | 10.2 s |
| Alerts per position at 5, 3 and 0.5 positions per truck and second | 0.97%, 0.96% (the day), 1.6% |
| Generator into one Kafka 4.2.1 broker, 48 partitions, 400,000 trucks, 5 threads on 6 cores | 2.0 million/s, at worst 1.9 s behind schedule |
| Of that per event, on one thread with 80,000 trucks: choosing and advancing the truck | 0.7 to 0.8 µs |
| The same with JSON formatting | 1.3 to 1.4 µs |

The first guess of 400,000 events a second per thread kept those threads 73 to 88% busy, which is too
little slack for an open loop, so the default is a thread per 300,000. Advancing a truck costs nearly as
much in the generator as the whole reference does per position (0.8 µs), probably because each event
touches another truck's objects. Flat arrays are the next thing to try if the generator limits a run. The
generator's collector paused for up to 87 ms in that run, and such pauses count as the engine's latency.

One bug showed only on two cores that the generator shared with the workers: it fell 34 s behind at
12,000 events a second. A late generator called `Thread.sleep(0)` once per 1 ms tick, which yields the
CPU. It now sleeps only when it is early. The next run on the same cores, at a peak of 5,000 a second,
was at most 1.4 s behind.
