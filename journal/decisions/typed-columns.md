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

**Wrong guess: slices are rarely large enough for that size to matter.** Measuring each row's encoding took 49 ns of 2,500 in the first build. Each record now counts as at least 128 bytes, so a short row needs no measuring, and a slice has at most 1,024 records.
