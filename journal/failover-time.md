# Failover time

**Target.** Alerts flow again within 2 s of a kill and 3 s of a pause, and the backlog is gone within 15 s. The first two
are not met.

All runs: one 8-core AMD EPYC VM, one CPU per worker, a directory store, every answer correct, and
`bin/ebb bench fleet --workers 4 --rate 100000 --duration 110s --fault 10:kill-worker --fault 40:kill-leader
--fault 75:restart-cluster`. The state is 0.6 GB in all. Each row is one run, and the victim's task count varies, so
a difference of a second in the totals is noise. The steps before the replay come from the nodes' logs, and are steadier.

## Seconds until alerts resumed, and until the backlog was gone

| Build | Worker killed | Leader killed | Cluster restarted |
|---|---|---|---|
| Start | 9.0, 12.1 | 17.8, 24.4 | 34.7, 50.0 |
| + stages that run on whole batches, and cheaper remote reads (other work) | 4.1, 4.3 | 20.0, 30.9 | 36.2, 48.8 |
| + probe on a disconnection, early election, even spread | 4.5, 5.1 | 10.8, 12.6 | 34.1, 44.3 |
| + newest runs downloaded at once | 5.1, 6.5 | 11.8, 15.4 | 30.8, 42.6 |

At the start, a paused worker took 11.7 s and a paused leader 14.9 s. Pauses were not measured again.

## Timeline, in seconds after the kill

| Step done | Worker, before | Worker, after | Leader, before | Leader, after |
|---|---|---|---|---|
| Election | | | 1.9 to 2.0 | 0.7 to 0.9 |
| Fence | 0.54 | 0.17 to 0.28 | 4.3 to 4.7 | 1.5 to 1.7 |
| Seal | 0.6 to 0.7 | 0.3 to 0.5 | 4.7 to 4.8 | 2.1 to 2.9 |
| Checkpoint loaded | 0.02 to 0.2 later | the same | 0.01 to 0.4 later | 0.02 to 0.1 later |
| Log read, replay and cold reads | 6.4 more, at the start | 3.0 to 4.2 more | 10.9 more, at the start | 7.5 to 9.2 more |
| Clients redirected, alerts out | | 0.5 to 0.9 more | | 0.8 to 1.4 more |

In a restart, the nodes joined after 12 to 16 s, the seals took another 4 to 5 s, and cold JVMs replayed for the rest.

## What each change gained

- **Probing the port when a session closes:** 0.3 s. A process needs 0.1 to 0.2 s to die before its sockets close.
- **An election as soon as the leader's port refuses:** 1.2 s. With the probe of the old leader, the fence comes 3 s earlier.
- **An even spread:** the planner gave seven of the leader's nine tasks to the node that had just restarted, since it was
  empty. With the spread, the leader's failover took 7 s less, beyond the gain in detection.
- **Downloading the newest runs unpaced:** no gain that these runs can show. It is kept for S3, where each of a replay's
  thousands of block reads is a request, but that is not measured.
- **Avoiding workers that have not compiled the chain:** in all three runs with the even spread, the restarted node needed
  7.5 to 9.2 s for its one or two tasks, and the others 0.5 to 3.1 s. The rule follows from that. Its effect is not measured.

## What is left

A profile of a survivor during the replay had 46% of its samples on the worker's loop, and 37% in the C2 compiler.
Cold reads were under 10%. The wrong guess was that they dominate. These JVMs are a minute old, so a
worker that has run for hours should do better. The other lever is the length of the replay: 5 s of input on average.

**The 3 s of silence stay.** A shorter timeout would fence a worker for a 2 s stall, which a test forbids and a saturated
one-core VM can have. Clients with the documented settings wait 3 s for a paused node in any case.

## Lazy restore against a warm standby

The standby was not built, so this is an estimate. One that executes each task's log would remove the replay, and leave
about 1.1 s after a worker's kill: detection, seal and redirect. It doubles the execution and the cache of every task, all
day, and core-hours are the product's measure. One that only keeps the files saves the cold reads, which are under 10%.
Lazy restore stays.
