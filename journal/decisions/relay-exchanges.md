# Relay exchanges

## Problem

Alert p99 was 284 ms on 20 workers and 727 ms on 200. The hops of a path had fixed turns, spread over the whole interval. So frames
arrived just before the next tick, missed it, and each chain cost two intervals. Forwarding also shared a loop with user code.

## Design

A turn now starts when the bundles of the earlier turns have arrived. A worker must therefore know which to wait for.

| Option | Outcome |
| --- | --- |
| Derive them from the grid, and always send empty bundles | Not built. Workers disagree about the grid during a change, and an idle cluster would keep sending. |
| A bundle with packets announces one for the next exchange | Chosen. It needs no agreement, a dead neighbor costs one timeout, and an idle link costs one empty bundle. |
| Wait for the slowest sender's commit | Not built. After four hops, each worker would wait for the slowest of 1,000. So the clock starts an exchange, and only its hops are data-driven. |

The router moved to the log replica's loop. The gains of the two changes were not measured separately.

## Measurements

One run on 80 one-core VMs at 140,000 positions/s, with eight producers, twice the heavy profile's `work`, and the `staged` placement. A patched
build switched its settings every 20 to 30 s, and every answer was correct. Latencies are the checker's p99 per 5 s, without the periods in which
tasks moved. The JVMs were still getting faster, which favors the later rows.

| Interval | Setting | Mean load | Messages/s per worker | Alert p99 |
| --- | --- | --- | --- | --- |
| 70 ms | Two exchanges per interval | 0.57 | 713 | 227 to 294 ms |
| 70 ms | The same, but their end starts no commit | 0.54 | 699 | 201 to 258 ms, with a median 10 ms higher |
| 70 ms | One exchange: **chosen** | 0.51 | 435 | 207 to 289 ms |
| 70 ms | No relays | 0.55 | 537 | 216 to 667 ms. The workers of the last chains were saturated. |
| 100 ms | No relays | 0.51 | 447 | 207 to 310 ms |
| 100 ms | Three exchanges | 0.53 | 636 | 221 to 247 ms |
| 100 ms | Two exchanges | 0.52 | 561 | 230 to 276 ms |
| 45 ms | One exchange | 0.59 | 686 | 174 to 206 ms |
| 45 ms | One exchange, and a worker's own frames catch up too | 0.64 | 959 | 225 to 317 ms |
| 90 ms | The same, with eight slots instead of six | 0.52 | 511 | 196 to 221 ms |

The last row is as good as the chosen one, in a square. But each catch-up fans out to all workers, so at 1,000 it would send
about three times the messages of one exchange. That is an estimate. One mode for all sizes was simpler.

## Wrong guesses

- I first started the exchange a third of an interval after the tick, to follow the sources' commit. With [waves](waves.md), the tick prompts
  the producers, and the commit comes late in the interval. So the exchange belongs at the tick, and needs no constant.
- I expected direct links to be far worse at 80 workers. With each chain on workers of its own and a longer interval, they cost the same. The limit of 36
  was left, and is conservative.
