# The replicated log

The design fixed the outline: acknowledge at all replicas, change segments around slow ones, seal through Raft.
These are the gaps that had to be closed. Options without numbers were reasoned about, not built.

## An unused spare and a lost disk look alike

After a restart of all nodes, a replica without a file may never have been written to, or may have lost its
disk. Treating that as "empty" loses entries, and treating it as "unknown" blocks every seal with a spare.
**Chosen:** replicas create the file durably before the segment is registered. Absence then always means loss,
and file creation is off the path of a switch. It costs one sync per replica and segment.

## Spares with two replicas

A spare on two nodes lets a three-node cluster leave a slow node without Raft. But if the writer is gone and
the other node has restarted, nothing proves that the spare was unused, so the seal waits for good, in exactly
the case that "two of three restarted replicas suffice" is meant for. **Chosen:** go down to two replicas
through Raft. If the failed node was the Raft leader, writers stall for an election. The exception is two
workers with separate coordinators, which could not otherwise outlast a coordinator outage.

## Spares in any order

If segment numbers ordered the log, each roll would invalidate all failover spares. Since a segment always
starts at the durable end and an index has one content, extents alone give the order, and failover spares live
until the membership changes. A roll waits for the entries in flight, which delays one entry by one sync and
makes any gap between extents proof of a loss.

## Shortest, not longest, among unrestarted replicas

Each holds every acknowledged entry, so the shortest extent is safe, and is already on all that responded. The
common seal needs one round trip and one commit, and no copy.

## Deleting with stale metadata

A read that predates a writer's join says "no such log", as does one after its deletion. `ConfirmDeletion`
goes through Raft to tell them apart. For single segments, the directory rejects a registration below the
highest number, so "absent and below the highest" never changes back. The writer registers one at a time.

## Fifty readers of one log

Direct reads per tag and entry would need about 75,000 I/Os for 15 s of log (computed), and an index kept
while appending costs memory for logs that are almost never read. **Chosen:** the first read scans the segment
through the page cache, which also serves as the verification after a restart.

The first version timed reads out after 1 s. With 50 readers queued on one core, 410 MB took 18.8 s and 23 ns
of CPU per byte; the likely cause was readers that gave up and made other replicas scan too. With a heartbeat
while a request is pending, it took 4.8 s and 11.6 ns. Each is one run on a busy machine.

## CPU

`LogBenchmark`, one process for the writer and three replicas, 30 s of warm-up and 10 s measured, on a shared
32-core AMD EPYC VM with a load average of 18 to 29. Single runs, with the JIT compiler and load generator.

| Entry every 10 ms | CPUs | CPU per entry | Per byte | Of which JIT, per entry | p99 |
|---|---|---|---|---|---|
| 400 KiB | pinned to one | 4.3 ms | 10.4 ns | 1.7 ms | 55 ms |
| 400 KiB | pinned to one | 3.8 ms | 9.3 ns | 0.3 ms | 13 ms |
| 400 KiB | not pinned | 6.1 ms | 14.9 ns | 1.0 ms | 10 ms |
| 16 KiB | pinned to one | 3.1 ms | 187 ns | 1.9 ms | 29 ms |
| 16 KiB | not pinned | 4.0 ms | 241 ns | 0.4 ms | 4 ms |

The design-time floor was 8 to 9 ns per byte, on another day and without this load. The surprise is the fixed
cost: without the compiler, a small entry takes 1.2 ms on one core over the four roles, with about 22 context
switches, so the flush interval matters more than bytes at low load. Code that runs 100 times a second is
still being compiled after 30 s. Not tried: handing appends to a dedicated disk thread that replies by itself,
and `O_DSYNC` in place of a separate sync.

## Acknowledging after two of three replicas

This was not built, since sealing relies on each replica holding every acknowledged entry. A throwaway build timed both
acknowledgements of 3,023 entries, at 150,000 positions/s on three workers that shared one busy disk.

| Acknowledgement | Median | p99 | Longest |
| --- | --- | --- | --- |
| Second | 2.8 ms | 10.9 ms | 19 ms |
| Third | 4.3 ms | 17.7 ms | 31 ms |

With healthy replicas, a quorum would save 2 to 7 ms a hop, and no bytes. Separate machines were not measured.

## Spares within one zone

The first test of zones on real processes, `ZoneIT`, failed: two logs were never sealed, although every entry had a copy in each
zone. The two nodes that were not coordinators shared the lost zone, and so did their spare for a coordinator outage. A seal cannot
know that an unreachable spare is empty. With two zones, the spare without the only remote replica has the same fault. The
simulation's zone test has three equal zones, where neither occurs.

The test then failed once more. The lost zone's nodes had joined 20 ms before the others, and their first entries went to the spares of
that moment.

Such spares are no longer registered or used. In those layouts, the failure that they covered now needs Raft, which costs only time.
