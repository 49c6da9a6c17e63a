# Typed columns

## Problem

A handoff took 240 ns, against a floor of 40. It was encoded as varints, copied to its channel, split into columns by guessing, packed, unpacked, joined into varints, validated and decoded.
A task that logs its slices packed them once more. [Tuning those steps](packing-records.md) had gained nothing.

## Design

A `CellCodec` writes each record as a row with eight bytes per field. Nested records share the row. A nullable value, a subtype and a string are pointers to a later part of the buffer, so every column has a fixed offset.
At the end of the block, the rows of each target are packed by column, and stay so until the reader's block builds its records from them.

| Option | Why not |
| --- | --- |
| Keep the objects until the end of the block | They are scattered among 1.4 kB of garbage per event, and may be modified. A codec's failure would come after its call's position is gone. |
| Rows in slices, packed per frame | One path for all sizes, and a dictionary across the frame. But queues would hold 56 bytes per sample in place of 14, and a logged slice would be packed twice. Not built. |
| Derive the columns from the link's schema | A custom codec's schema does not say how to split its values. The layout's descriptor costs 17 bytes per run, and lets a task convert a run of a removed link or an earlier version without its classes. |
| **Packed runs in slices, from 32 records on** | Chosen. Shorter ones are converted to the usual encoding, and packed with their frame as before. |

Three things must not depend on the form, since a replay may take another path than the first run:

- **The checksum.** Tracing and skipped calls route records singly. So the form depends only on the edge and the record, and the checksum covers the rows.
- **The limit on a block's outputs.** A row counts with its own size, even where the queue then stores its encoding.
- **The ends of slices.** A changelog replays encoded handoffs where the first run had rows. So the encoded size decides.

**Wrong guess: slices are rarely large enough for that size to matter.** Measuring each row's encoding took 49 ns of 2,500 in the first build. A record of up to 256 bytes now counts as 128, so a short row needs no measuring, and a slice has at most 1,024 records.

Packed slices also changed what a limit in bytes means. A changelog had to be half the size of packed slices, and an inbox could hold six times as many constant records. So a run counts eight more bytes per record.

## Results

The machine is a shared Xeon at 2.8 GHz, on which the fleet costs about 1.6 times what it does on the EPYC of earlier entries. Its speed varied twofold, so only shares and ratios count.

Three one-core nodes at 220,000 positions/s, with 8 and 4 shards and a fixed placement, under async-profiler. Every answer was correct. The parts are per mille of the workers' time, and the second run has other changes too.

| Part | 0.5.0 | With typed columns |
| --- | --- | --- |
| The stages' own code, which did not change | 86 | 89 |
| Handoffs, with their slices and links | 102 | 75 |
| Encoding for the log | 41 | 45 |

So the log gained nothing from the first build: its old rows had fixed offsets already, and the time was in packing each column's bits.

### Shared words

Packing a number's bits takes about 16 instructions, and the JIT compiler vectorizes none of them. It does vectorize `codes[i] |= (values[i] - base) >>> shift << offset`, since both arrays have one index.
So `IntegerColumns` joins the codes of adjacent columns, up to 56 bits, and packs only those words: two per position in place of seven, and one per sample in place of four.
A column skips the search for outliers or repeats if a small sample shows none, and a union is split by runs of one variant.

One thread, with each time divided by that of parsing the same records' JSON in the same JVM. Slices have about 300 records. The first two rows are from one run, and the last from two runs beside one of the second row's build.

| Build | Log | Sending a sample | Reading it | Bytes per sample |
| --- | --- | --- | --- | --- |
| Varints, packed per frame | | 1.01 | 0.64 | 10.1 |
| Typed columns | 0.44 | 0.70 | 0.31 | 13.7 |
| Also shared words | 0.34 | 0.57 | 0.30 | 13.6 |

Other records, in ns to send and to read, from one JVM in which all took turns:

| Record | Columns | Varints, packed per frame | Bytes |
| --- | --- | --- | --- |
| The fleet's sample | 86 + 42 | 127 + 88 | 13.6; 10.4 |
| Three strings, a nullable one, a time and a price | 261 + 170 | 305 + 211 | 19.5; 19.3 |
| A `Message` with JSON | 237 + 187 | 268 + 197 | 116; 120 |
| A UUID as a string | 105 + 55 | 127 + 76 | 36.1; 36.0 |
| A number, an `Instant`, a `BigDecimal` and a list | 218 + 229 | 194 + 182 | 8.8; 9.2 |

So a type keeps its varints if a quarter of its columns would only wrap an encoding. Frames within one machine were never packed, so rows with texts are converted there too.
**That conversion is a loss:** 42 ns for the record with strings, and 83 ns for a `Message`. The sender cannot skip the cells there, since a replay on other addresses must give the same checksum.

**The fleet's handoffs grew by about 3 bytes per event.** The benchmark's digests depend only on a truck's number of positions, so a frame of thousands repeats them, and a slice of hundreds does not. Real hashes gain nothing either way.

With 23 records per slice, runs took 174 ns against 223 for conversion and packing per frame, but 17.1 bytes against 13.4. With 12 they took the same time, and 20.6 bytes against 14.0. Hence the threshold.

### End to end

With shared words, the same three nodes spent 66 per mille on handoffs and 39 on the log, in one run.

**`ebb bench fleet` on one machine shows no gain.** These runs alternated, with 3 workers on a loaded host. The timed phase of 30 s at the lower rate had 13 to 16 migrations. That of 22 s at the higher rate had none before the load ended. The later build has other changes too.

| Positions/s | 0.5.0, thousand events per CPU-second | `f8f4a8b9` | p99 in ms, 0.5.0 | `f8f4a8b9` |
| --- | --- | --- | --- | --- |
| 150,000 | 111, 145, 183 | 126, 142, 152 | 202, 161, 143 | 195, 221, 264 |
| 250,000 | 181 | 182, 166 | 232 | 708, 1,162 |

The noise exceeds the expected gain, and 0.5.0 packed no frames within one machine. The cause of the higher latency at 250,000/s is unknown. Repeat this on a quiet machine, with a longer warm-up.

## What did not help

| Trial | Result |
| --- | --- |
| Kafka's record headers read from words, without a branch on a varint's length | 27 ns against 20. Each offset then waits for the previous load, whereas the branches are predicted. |
| A hand-written JSON reader for one layout, with its position in a register and no clamping | 0.80 to 0.89 of the compiled reader's time, or under 1% of a worker's. Not built as a generator. |
| Selecting a subtype by exact class | None. The 12 ns were the first load of each object. |

These were not built:

- **Skipping zstd for denser content.** At night it takes 70 to 130 ns per byte that it saves of log parts and frames, far more CPU time than sending that byte. But between zones, a byte costs as much money as 1,800 ns.
- **A reused buffer for decompression.** The copy takes 0.4% of a worker's time. The gateway decodes a batch at its arrival, and user code may keep a `Message`.
- **Logging a record as its difference from the same key's last one.** Its history must restart at each cut for a standby, every second under load, so about two thirds of the positions would have one. That saves an estimated 8 bytes per event between workers, for about as much CPU time as those cost.
- **One hash per upload.** Over HTTPS there is only MD5. Over plain HTTP the SDK insists on signing the payload too, which took 0.9% of a worker's time with 59 GB of state.

## Per producer batch

At night a batch has 13 records, and took about 14 µs on VMs, in some forty small steps. The largest, a sixth, was the producer's position: a linked map's node, a boxed key, a list and five earlier batches, none of them in the CPU's cache.
The map is now open-addressed, and `SessionBatches` appends without reading the earlier batches.

## The cost of the fixes in 0.5.0

On 12 workers, 0.5.0 had made 16% fewer events per CPU-second than `28a7b922`, within the noise. On the three nodes above, they took 5,346 and 5,753 ns per event in one run each, and all but one part had the same share within 0.6% of the total.
Checkpoints and the object store took 4.4% against 2.9%, for working sets and for copying runs to standbys. Relative to the stages' code and JSON, 0.5.0 costs 6% more.
So the data path did not regress. The rest is noise, or comes from the [moves during the timed phase](cost-of-the-fixes.md), which a fixed placement excludes.

## A bug

The first build crashed a chain without keys that received a run, since the reader asked for the batch's keys. The simulation's slices are mostly too short for runs. `HandoffEdgeTest` now compares both forms on each kind of edge.
