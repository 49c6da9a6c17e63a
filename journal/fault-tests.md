# Fault tests against real processes

The simulation runs neither sockets, files, Ratis nor the Kafka gateway, and its clients are ours. These tests
were written by a helper (a model) who wrote none of the system, and judge only what real clients see.

## The promises, and where they are checked

| Promise | Source | Checked here |
|---|---|---|
| P1: an acknowledged event counts once, in state and outputs | requirements | yes, by hash chains in three stages, list state and timers |
| A timed-out event counts once or not at all | guarantees | yes |
| A record that throws is a dead letter once, and its effects are undone | guarantees | yes |
| P2: per-key order, also with a foreign partitioner or across partitions | requirements, guarantees | yes |
| P3: delay or refusal, only by retriable errors | requirements, clients | under faults; not under sustained overload |
| P4: moved keys resume in 1 s; other workers go on | requirements | the 1 s end to end; the rest only as "outputs never stop for 300 ms" |
| P5: p99 under 300 ms, on at most 15% more workers | requirements | latency only |
| A record keeps its offset, and consumers are never reset | guarantees, clients | yes |
| Events flow without coordinators, and during a store outage | guarantees | the first for a minute; for the second, only correctness and recovery |
| A failed node's tasks move, and a node presumed dead rejoins by itself | coordination, operations | yes |
| One old or empty disk loses nothing, on a worker or a coordinator | guarantees | yes |
| Unsynced writes, corruption, full disks, clock jumps, divergence, S3, librdkafka | guarantees, clients | no |

## Choices

- **Namespaces, not proxies.** A proxy acknowledges TCP segments itself, so it hides a silent loss. There is no
  iptables or netem here. A permanent neighbour entry with an unused MAC address drops one direction of one link.
- **The checker needs no model of the interleaving.** Each output carries its count and hash in every stage, so
  sorting by count gives the stage's history, and the hashes confirm that there was only one.
- **A producer that times out.** Both sides of an indeterminate send occur thousands of times per run.

## Bugs found

### 1. Acknowledged events were applied twice (P1)

All three of the first longer runs failed, with 4, 75 and 126 violations. The duplicates that I looked at all came
from the producer with the short delivery timeout. If a batch has reached that timeout when a request timeout or a
retriable error arrives, `Sender.completeBatch` in kafka-clients 4.4 fails it with `adjustSequenceNumbers`. The
client then bumps its epoch and renumbers the batches behind it, whether or not they are stored. By its sequence
numbers such a batch is new. Default settings take the same path in an outage of two minutes, and a
documented setting is no fix.

A task now keeps a fingerprint (CRC32C of the records, base timestamp, length) of each producer's last 16 batches.
A batch that matches exactly one of an earlier epoch is logged without its payload, and acknowledged. This costs
one more CRC pass per batch, which I did not measure. Two cases remain:

- With batches that are identical, timestamps included, a retry cannot be told from a new batch. Several matches
  are taken as new, which may duplicate. A single match is taken as a retry, which drops a new batch that
  directly follows an epoch bump and equals a recent one.
- An original that is more than 16 batches back is not recognized. That needs a leader change while a batch's
  first attempt is about to time out.

### 2. A consumer stayed on a replaced worker for as long as a partition lasted

The first version of the nemesis ended every fault after at most 5 s, and never saw this. Once a fault could last
until outputs flowed again, one run stalled for the full 60 s with every task running. A worker that was cut off
from the other nodes, but not from the clients, cannot learn that it is fenced. It answered fetches with no records
and no error, so the consumer never refreshed its metadata.

Losing the leader is not reason enough to stop serving, since all coordinators may be down. A worker without a
leader now appends empty log entries, and disconnects its clients if those fail too. I did not use an error code,
because the client asks its least busy connection for metadata, and that is the one that just answered.

### Not bugs of Ebb

- The checker first accepted only `TimeoutException` from the producer with the short timeout. The client path
  above reports the last retriable error instead, so three of those are now accepted, from that producer only.
- One node exited without a message. It was stopped by SIGSTOP just when the shell job that had launched the
  campaign ended. A stopped `sleep` got SIGHUP in the same situation. Start a background campaign with `setsid`.

## Runs

RUNS
