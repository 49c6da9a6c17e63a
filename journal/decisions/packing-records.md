# Packing records

[Typed columns](typed-columns.md) have since replaced the rows in the log, and the varints of all but short slices.

## The problem

In a profile of the fleet, an event spent 145 ns in encoding parsed records for the log, and 345 ns in its handoff. A record was written as
varints, split into columns by guessing, packed, unpacked, joined into varints, and decoded. A prototype for records of fixed width took 59 and 167.

Other record types fared worse. The packer knew only varints and words, so a string became up to 32 columns of characters and misaligned all later fields.
A double took 7 bytes, and a record of over 96 bytes went to zstd whole.

All figures are from a shared AMD EPYC VM under a load of 30 to 110. Two runs of the same code on a reserved CPU differed by up to 35%.

## The log: columns from rows

`BatchPacker` writes each subtype of a union with the row codec that state already uses, so its numbers have fixed offsets and known types.
Strings and other variable parts follow in the row, and are split as before. One JVM packed batches of 160 records in both ways, in turn:

| Records | From varints, ns | From rows, ns | Bytes |
| --- | --- | --- | --- |
| The fleet's positions | 76; 56; 57 | 48; 36; 37 | 13.5 in both |
| Two strings, a time and a price | 111; 111; 110 | 110; 112; 110 | 9.2 to 6.0, since rows need less padding |

A codec that writes into columns directly would save about 8 ns more, by an estimate, and needs a third derivation of every codec.

## Handoffs: varints stay

| Option | Why not |
| --- | --- |
| Pack each slice by column, as the prototype did | A slice has about six records at 144 shards, fewer than a column's header repays. The prototype added 3.5 bytes per handoff. |
| Rows in slices, packed per frame | The fleet's sample has 22 bytes as varints, and 86 as a row, since a null is padded. Outboxes, inboxes, checkpoints and frames within a machine count those bytes. Dead letters, schema conversion and backups would need both forms. |
| Rows without padding | About 41 bytes, for an estimated gain of 50 to 80 ns. Not built. |

## More kinds of columns

The packer still needs no schema, so custom codecs and the log's slices gain too. The new kinds extend the format, which earlier logs thus still have.
Bytes are after zstd, in groups of 160. Times are for packing and unpacking, in three alternating runs.

| Records | Encoded | Packed before | After | ns before | After |
| --- | --- | --- | --- | --- | --- |
| `user-123456`, a country, a time, a price | 39 | 29.1 | 6.8 | 526; 516; 700 | 266; 218; 290 |
| A UUID, a country, a URL, a time, a price, a note or null | 123 | 46.3 | 35.8 | 426; 425; 579 | 653; 462; 619 |
| A message with a key and JSON | 103 | 34.4 | 26.6 | 341; 352; 365 | 541; 400; 505 |
| The fleet's samples | 22 | 12.6 | 12.6 | 97; 108; 99 | 124; 102; 134 |

Long texts thus cost 10 to 50% more time for 23% fewer bytes. A byte costs about 10 ns between VMs, and the log sends it twice, so that is about
even in CPU time, and less traffic between zones. Within one machine it is a loss.

- A decimal is a scaled integer and a column of the bits that differ from it. That column is nearly always 0, and makes the coding exact for any word.
- A row without a text skips a text column. That realigns the fields after a null.
- Splitting the first bytes of random content cost 80 ns for 3 bytes, so an array that ends a record now stays whole.

## What failed

- **Wrong guess: the loops were slow through their indirection.** Dense arrays without branches split varints no faster: 40 ns per position before and after, in groups of 2,000.
- **Joining by column**, with an OR of each word into a zeroed array, took 42 ns per position against 33 by row.
- **`Long.expand`** in place of shifts keeps the compiler from vectorizing the loop that makes varints.
- **Inlining null checks** into a record's handles shows no gain in a benchmark of four codecs, and none beyond the noise in a cluster's profile. Nor do the plain arrays for a block's messages and open handoffs.
- **The batch's header** first had the value that `PrefixCounts` uses, which broke every replay of parsed records. Two unit tests and half of the simulation's seeds failed.
- **Reusing the buffer of decompression** was not built. A `Message` is a view that user code may keep, and the copy takes 9 ns of the 70 for LZ4 and record headers.

Scanning a value's first eight objects, in place of an `IdentityHashMap`, encodes a record with a list in 50; 50; 53 ns instead of 88; 74; 89.

## In a cluster

Three one-core nodes on non-loopback addresses, 300,000 positions/s, every answer checked. The parts are from async-profiler, in ns per event.
The run before had 8% stolen time, and its repeat did not finish, so the totals of 5,008 against 4,064 and 4,486 prove nothing.

| Part | Before | After |
| --- | --- | --- |
| Encoding and packing for the log | 125 | 85; 91 |
| Handoff: encode, queue, pack, unpack, decode | 334 | 283; 300 |
| JSON, which did not change | 162 | 140; 145 |

Relative to JSON, the log's part fell by a fifth, and the handoff's did not change. No pipeline with strings was timed in a cluster.

## Bytes between workers

Three one-core nodes, 300,000 positions/s, 18 shards, without standbys, from the status's `traffic`:

| Protocol | Bytes per event before | After |
| --- | --- | --- |
| `log-append`: 13.5 per position and 1.5 of all else, to two replicas | 30.3; 30.3 | 29.7; 29.1 |
| `handoff` | 10.0; 9.5 | 10.4; 9.5 |
| `topics`, for forwarding | 0.0 | 0.0 |

**The target of 35 with standbys is missed.** A position's columns are near their entropy within a batch: a truck, a latitude and a longitude take about 67 of its 108 bits.
Only a difference from the same truck's last position would save more, about 11 bytes per event. Its history must restart wherever a replay can start,
which a standby does after each of its cuts. Relays already cross between zones at most once. A handoff goes to its key's task, so only
placing all tasks in one zone would keep it there, and the log's replicas would still cross.
