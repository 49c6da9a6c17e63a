# The design family, and why Ebb has this design

This is the journal's first entry. It records what was known before any product code existed.

**Problem.** A stateful pipeline's input swings between 150,000 and 2 million events a second, over 60 GB
of state. It must run exactly once, with p99 latency under 300 ms even while it rescales, on as few
one-core machines as possible.

## How far to trust the sources

Papers were read as abstracts only, and web pages and issues as excerpts. *Second-hand* marks a figure seen
only in someone else's quotation, and *unconfirmed* one from memory. For CLASP, the work that the
requirements derive from, we found the code but not the paper, so its results are unknown to us. The code
came from several commits, and may not be the version that was evaluated.

## The family

**Scaling and placement.** [CLASP](https://github.com/CLASP-Serverless/faasm) describes a saturated worker's
budget as execution, local calls, remote calls and a charge per peer. It fits these online by recursive least
squares, and packs operators in reverse topological order. We keep the form of the model and the order. We
cannot keep its constants, which assume 400 µs requests. It also learns only under saturation, which
breaks a latency limit, and its packer ignores state size.
[DS2](https://www.usenix.net/conference/osdi18/presentation/kalavri) sizes a whole graph in one step from
rates per busy second, which supplies the unsaturated samples. CAPSys, R-Storm and T-Storm show that
placement changes capacity, so count and placement are one decision. Flink's autoscaler restarts the job
for every rescale, and so by default waits an hour before it scales down. Cheap migration is what permits a
fast controller.

**Migration.** In the CLASP code that we read, the whole worker pauses, and resumes after 10 s even if state is
missing; that path has no log or deduplication. Megaphone bounds the pause by moving small units. Rhino
copies ahead of a short handover. Meces moves hot keys first and fetches the rest on demand, at the price
of two workers with live state. Chi sends control messages in band, where they wait behind the backlog.
Flink's ForSt and RisingWave keep state in remote storage, so that a rescale copies little, though
[RisingWave users report](https://github.com/risingwavelabs/risingwave/issues/18312) caches refilling for
hours afterward.

**Exactly-once execution.** Engines that release output at a checkpoint pay the checkpoint interval in
latency: Confluent documents about a minute for its Flink, and Hazelcast Jet has a p99.99 of about 350 ms with
snapshots (unconfirmed). MillWheel commits at every stage, with a median of 33.7 ms and a p95 of 93.8 ms for
one stage (second-hand), which seven stages in series cannot afford. Clonos and Styx use determinism to
release output before a snapshot. Restate derives each partition from a replicated log, fences owners by
epoch, and deduplicates between partitions by sequence number; its p99 for nine steps is 163 ms
(second-hand). Restate is the closest template.

## Design-time measurements

These came from throwaway Java 25 programs on shared AMD EPYC machines, not from Ebb. Most are single short
runs, so the ratios deserve more trust than the digits.

| Question | Result | Caveat |
|---|---|---|
| What does fan-out cost? | 2 MB/s took 8% of a one-core VM to one peer, and 59% to 40 peers. A saturated VM showed 20% process CPU. An acknowledged message cost about 280 µs, and a byte about 10 ns | 41 VMs, 6 s runs, through a user-space tunnel that costs more than bare metal |
| Which replicated log? | CPU per byte: minimal Java 8 to 9 ns, BookKeeper 19 ns, Ratis 33 to 46 ns. Append p99: 4, 85 and 157 ms. BookKeeper dropped 100 acknowledged entries with one old disk and one paused node | One machine, two runs, a shared disk that once pushed even the minimal log's p99 to 435 ms. The minimal log had no fencing, recovery or reads. Kafka was not measured |
| Which state store? | A 2 KiB read took 9 to 17 µs in RocksDB, and 1.5 to 2.2 µs with `pread` and a checksum. RocksDB without a cache in front cost 32 to 58 µs an event | Lightly tuned, all in the page cache. Cold disk reads were not measured, and were the main open risk |
| State on the heap? | With 1 GiB on one core, event p99 was 54 to 100 ms under G1 and about 500 ms or more under the other collectors; as small objects, 2.5 to 11 s under all. Off the heap it was 0.5 ms under Serial | Two to six runs; one for the off-heap case |
| Would Flink with Kafka do? | Exactly once with 1 s checkpoints: 450,000 positions a second at a p99 of 1,603 ms. With 100 ms checkpoints: 216 ms, but 15,000 a second. With 6 GB of state, a rescale stopped alerts for 27 s | Tuned, 7 cores on one machine, mostly single runs, allow 20%. ForSt, Kafka Streams, Jet and the heavy profile were not measured |

From these we estimated, and did not measure, 3.8 µs per position on one-core VMs, most of it for moving bytes.

## The choice

| Alternative | Why not | Instead |
|---|---|---|
| Barrier checkpoints with transactional output | In our Flink runs it met the latency limit or the throughput, never both, and a rescale stopped everything | Each task is a deterministic state machine over a replicated input log, and releases output at once |
| A commit per stage | Seven commits in series exceed 300 ms | Stages with one key form a chain, and a worker commits all its tasks' inputs together |
| Pause and copy, as in CLASP | It can lose state, and the pause grows with the state | Migration is recovery with a shortcut, under the same ownership record: hot entries first, cold files later |
| All state in memory | 60 GB would hold about 19 workers all night, and a large heap breaks the latency limit | An off-heap cache over immutable files, backed by an object store |
| RocksDB | Its reads cost several times a plain read, and it cannot read blocks remotely | Our own run files. RocksDB behind the same cache remains to be compared in the product |
| BookKeeper or Ratis for events | Twice the CPU per byte or more, on about half of the bill, and BookKeeper failed the old-disk test | Our own log, with Ratis for metadata only |
| Scaling on CPU | Process CPU misses most of the messaging cost | A fitted model with terms for handoffs, bytes and messages |

The price is that user code must be deterministic, that every handoff between tasks is logged on three nodes,
and that the log and the state store are ours to get right.
