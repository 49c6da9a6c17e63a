# The cost of the fleet stages

The budget is about 0.9 µs a position for all stages with their state, and bytes that cross to another task are logged three
times. The timings were taken as described in [json-reader.md](json-reader.md), without the engine.

## Finding a fence

A dense grid over the bounding box of all fences degrades when they cluster on two continents, and a single cell size
degrades when one fence covers a state. `FenceIndex` hashes cells of the median fence's size into buckets, and moves fences
of more than 8 cells a side to a coarser index.

With 20,000 twelve-sided fences and uniformly random points, 10% of them inside one:

| Layout | ns a lookup |
|---|---|
| An array of `Fence` objects per bucket | 141 to 195 |
| Flat arrays of bucket offsets and bounding boxes (chosen) | 116 to 173 |

The flat layout was 22 to 25 ns faster in each of three runs. With other work evicting the caches between rounds, both took
175 to 217 ns, so cache misses dominate.

## Distances

The cosine is computed once, in enrich, and travels with the position. Deviation compares squared distances and takes one
square root, which gives the same result because the root and the truncation are monotonic. The cosine and both distances
take 77 to 83 ns together.

## State accesses per position

| Stage | Reads | Writes |
|---|---|---|
| enrich | 1 | 1 |
| geofence | 1 | only on a change of fence |
| deviation | 2, one of them 48 bytes of a leg | only when the off-route run length changes; it stops counting at 3 |
| scoring | only with points | only with points |

## The record that crosses to scoring

`DriverSample` holds the minute and not the timestamp, and carries truck, depot, `seq` and `ts` only when the position has
points, because only then can it raise `low_score`. Its digest is 8 fixed bytes. A typical sample is 19 bytes. Sending
positions without points straight to rollups would remove most of this traffic, but the specification sends every position to scoring.

## Expiring rollup rows

A timer per change would mean millions of timers a day, and a timer does not say which row it is for. Each region keeps a
queue with one check per row and one timer for its head. A row that changed in the meantime is queued again a full period
later, which keeps the queue sorted and retains a row for 24 to 48 hours.
