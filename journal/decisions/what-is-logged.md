# What is logged

## Raw batches or parsed records

A position arrives as about 60 bytes of LZ4 JSON, and parses to about 24. Since a block is
[processed before it is logged](process-before-logging.md), the log can hold either.

Six one-core VMs, 360,000 positions/s, the two builds in turn, three runs each. The table has the mean of all
workers over the run's last 15 s sample. Migrations are in these figures, as the planner did not settle.

| Log | Sent, MB/s | Machine CPU, % | Alert p99, ms |
| --- | --- | --- | --- |
| Raw batches | 12.0; 13.0; 13.5 | 59; 58; 61 | 2,105; 1,091; 913 |
| Parsed records | 18.2; 8.1; 7.9 | 64; 52; 52 | no verdict; 325; 3,400 |

The first run with parsed records had not finished when the next one was due, for a reason that is not known.
The other five were correct. Those two with parsed records sent 38% fewer bytes, and used 13% less CPU.

## Compression

A position logs 24 bytes of its parsed record and 24 of handoffs. Those of 409,600 generated positions were compressed in
pieces of 32 KiB, on a shared AMD EPYC VM.

| Codec | Bytes per position | CPU per position |
| --- | --- | --- |
| None | 48.1 | |
| LZ4 | 35.6 | 109 ns |
| zstd, level -5 | 36.4 | 111 ns |
| zstd, level 1 | 29.4, or 32.7 in pieces of 4 KiB | 216 ns |
| zstd, level 3 | 29.0 | 269 ns |

The sample favors compression: it is from a run's first seconds, when many trucks have the same digest.

On one-core VMs a byte costs about 12 ns at each end, and goes to two replicas, so saving 15 bytes is worth about 0.7 µs. That
is computed, and was not measured on a cluster. Within one machine the whole log costs about 0.5 µs a position, so a third of
it cannot repay 0.2 µs. **Chosen:** level 1 for each task's record of at least 1 KiB, unless the worker has a loopback address.
A record is padded to a third of its size, because the limits on unacknowledged and replayed bytes count the compressed form.

Most content is now [packed](#packing-by-column) first, and zstd runs only where a sample of 256 bytes has under 7 bits of entropy per byte.

## Effects in place of slices

Of 72 bytes per event between workers, about 30 were the scoring tasks' log: each sample, compressed a second time and sent to two
replicas. Yet most samples change only a combine buffer.

| Option | Bytes per event | Why not, or what it costs |
| --- | --- | --- |
| Log a frame as it arrived | no fewer | It saves only the second compression, and each task's recovery would read its worker's whole log. Not built. |
| Log only the order of slices | about 42, computed | Sources would keep 10 s of slices, in each checkpoint and migration. A recovery would need every source, so one stopped task could block others. Not built. |
| Log only the records whose calls wrote state | like effects | It needs each record's provenance through the stages, and random numbers depend on call numbers. Not built. |
| **Log the block's effects** | 43, measured | A second kind of replay. It helps only tasks that reduce their input. |

Effects are a task's own decision, and leave every invariant as it was. The writes come from the cache's undo log at each commit, so
no kind of state can be missed, and an undone call leaves nothing.

What would have been wrong, and is now in the `effects` model or among the planted bugs:

- **Choosing per block.** Running a block again can number tables differently, since speculation opens them too. Later effects would then
  be written into the wrong tables. So effects form a series from a checkpoint, and a replay never applies any after it has run a block.
- **Omitting slices at once.** The series' first checkpoint may never be committed. Until it is, the log has both forms.
- **Version 0.** The first build took a replayed slice's version from the executor, which such a replay does not have. The simulation
  failed 11 of 150 seeds.
- **Logging slices when behind.** A block that missed its commit was logged with its slices, so a saturated worker got more work. With 72
  scoring tasks on one worker at 550,000/s, encoding them took 12% of its JVM, and alerts fell a minute behind. Such a block now waits up to 2 s, and so does
  its receipt. That run was not repeated. Relayed slices do not wait, as their receipts time out after 1 s.

## Packing by column

`RecordPacker` splits records into varints and 8-byte words without a schema, and stores each column as differences in few bits,
with outliers apart, or through a dictionary. It replaced a packer for parsed records that knew neither words nor outliers.
These are 100,000 recorded handoffs to scoring, of 22.4 bytes each, on a busy shared AMD EPYC VM:

| Codec | Bytes, in groups of 100 | Of 4,000 | Encoding and decoding, groups of 100 | Of 4,000 |
| --- | --- | --- | --- | --- |
| LZ4 | 18.2 | 11.0 | 47 ns, encoding only | 53 ns |
| zstd, level 1 | 16.6 | 8.6 | 129 + 57 ns | 80 + 25 ns |
| Packed | 14.3 | 8.2 | 91 + 46 ns | 63 + 41 ns |

**Wrong guess: packing is several times faster than zstd.** Each pass costs 1.5 to 2 ns per cell, and a record has eight cells. Splitting the
loops so that the compiler vectorizes them gained a quarter. What remains is fewer bytes in small groups, such as one task's record in the log.
The sample favors all three, because the benchmark's digests repeat.

## What each change gained

Seven one-core AMD EPYC VMs: five for the source, one for scoring and one for the rest. 550,000 positions/s, 70 shards, 70 ms, 16 producers, 100,000
trucks. One run each, with every answer checked. The hosts' speed changed between the runs, as the generators' cores for the same load show, so
**the totals show no gain**. The last build also has a faster JSON reader.

| Build | Internal bytes per event | Internal packets/s | Workers' cores | Generators' cores |
| --- | --- | --- | --- | --- |
| Slices, with zstd twice | 72.3 | 3,624 | 4.09 | 2.78 |
| Packed | 63.9 | 3,466 | 4.79 | 3.04 |
| Also effects | 43.0 | 2,936 | 4.47 | 3.51 |

Between the first and the last row, the scoring worker's JVM fell from 0.44 to 0.35 cores. Its log records fell from 132 to 45 ns per event, the recording of effects included.

Three later changes were not measured by themselves. A frame's slices are grouped by target, which admits each group at once. A block's handoffs gather in
one buffer. Slices within a worker are not encoded.

## Shards

`benchmarks/measure-machines` on commit `7eba185b`, with twelve such VMs: eight for the source, three for scoring and one for the rest. 600,000 positions/s for
40 s, 400,000 trucks, 100 ms. The two settings ran in turn, and every answer was right.

| Shards | Workers' cores | Internal bytes per event | Internal packets/s | Worst window's p99, ms |
| --- | --- | --- | --- | --- |
| 144 | 6.58; 6.52; 6.48 | 50 | 5,987 to 6,207 | 412; 359; 391 |
| 24 | 5.78; 5.40; 5.82 | 41 | 4,676 to 4,866 | 380; 257; 334 |

So 144 shards cost 14%, 21% and 11% more, or 15.2% by the means. A slice then has about six records, and is still numbered, queued and acknowledged by itself.
In an earlier profile, slices and the producers' small batches each explained about a quarter of the difference.

## Distance to the floor

A Python program on the same VMs sent a message to two peers every 70 ms and awaited their answers, or synced three files. Each variant ran twice for 4 s.

| Question | Result |
| --- | --- |
| A byte, over both ends | about 10 ns, from messages of 2 kB to 300 kB |
| A commit's messages, without their bytes | about 1.2 ms of CPU per worker |
| Its three synced writes | about 1 ms, whether of 4 or 108 KiB |
| Reno in place of BBR, whose pacing spreads packets | no gain |
| `O_DSYNC` in place of `fdatasync` | no gain |

The replica's two threads take about 0.03 of a core per worker. Half of that is in system calls, and copies and checksums are under a tenth. So the log's code stayed as it was.

| Per event, from profiles of one source and one scoring worker | Before | With effects | Floor, estimated |
| --- | --- | --- | --- |
| Bytes between workers, at 10 ns | 720 ns | 430 ns | 350 ns: 8 bytes once, and 13.5 twice |
| Encoding and packing parsed records | 215 | 150 | 40 |
| Routing, encoding and queueing handoffs | 385 | 285 | 80 |
| Building frames | 195 | 155 | 30 |
| Unpacking, validating and admitting them | 90 | 90 | 30 |
| Decoding records | 120 | 90 | 30 |
| Scoring's log records | 130 | 45 | 10 |
| Total | 1,855 | 1,245 | 570 |

The two profiles are of different speeds: the source's stages took 1,475 and 1,040 ns, with the other JSON reader. So the rows of the source worker overstate the gain.

Not built: coding a parsed record as its difference from the same key's previous one. It would save about 10 of the 43 bytes, for a table of about 0.5 MB per task and a log
that can be read only from a checkpoint on. The estimated net gain is 75 ns.

## Pre-aggregation

Without the fleet's two `combine` stages, every position is handed off and logged once more. In a
[paired run](cost-per-event.md#a-second-pass-with-tighter-comparisons) at 250,000 positions/s, the pipeline made 198,419 events
per CPU-second with them, and 167,203 without.
