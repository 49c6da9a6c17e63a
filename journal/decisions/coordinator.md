# The coordinator

## Ratis's transport

The leader shares one core with a worker, and a commit is inside every migration's pause. Three JVMs on
loopback, each pinned to one core of a shared AMD EPYC machine (load average about 20, so the times are
inflated), committed 300 entries of 100 bytes with fsync, 5 ms apart. Three alternating runs, leader's figures:

| | CPU until elected | Commit p50 | Commit p99 | Idle CPU in 3 s | Threads |
|---|---|---|---|---|---|
| Netty | 3.0, 3.1, 3.8 s | 12, 14, 16 ms | 31 to 40 ms | 40 to 50 ms | 17 to 18 |
| gRPC | 3.3, 3.8, 5.0 s | 16, 17, 18 ms | 36 to 40 ms | 80 to 90 ms | 27 to 30 |

Netty was chosen. The live heap was about 10 MB with either. These commits run cold code: in one run of
3,000 commits, the last 300 had a p50 of 4.4 ms and a p99 of 9.5 ms. The first commit takes 130 to 220 ms.
The goal of a few milliseconds is thus met only by a warm JVM. CPU time is spread over about ten threads,
so no single setting will fix it.

- Ratis's snapshot storage lists its directory on every query until the first snapshot exists. Caching the
  answer looked like a gain, and measured as none (15 ms before and after).
- Only the first compiler tier gave 12 ms against 15 ms, in one run: within the noise.
- Ratis submits requests through a thread pool, so concurrent ones have no order. The leader keeps one entry
  in flight, and batches the commands that arrive meanwhile.
- Two defaults were dangerous: a pause of 60 s shuts the server down, and a deposed leader is no candidate for 10 s.

## Finding the leader

Trying the coordinators in turn needs polling during an election, and closing a silent connection makes a
leader that was only slow see a crash, and fence the node after 300 ms. Instead a node subscribes at all
coordinators, which hold the subscription until they lead, and it keeps the old session until another answers.

Timeouts on both sides count timer ticks and not elapsed time, so a process's own pause expires nothing.

## Allocations are replicated state

A provisioner that returns a new worker for each call leaks one when the leader dies between the call and the
join, and cannot tell a released node's restart from a new worker. So the provisioner first names a node, the
allocation is committed, and then calls that can be repeated make reality follow. The same set is the bill.

## Releasing a worker

The alternative was to fence a drained worker at once, and to seal and repair its log. That copies entries which
the next checkpoints make obsolete, and leaves them with fewer copies meanwhile. Instead the worker stays until
no ownership record refers to its log, and one command checks that and fences it. The cost is the time until the
moved tasks checkpoint, so they should do so soon after a migration.

## The first placement

In simulation, when one worker joined 30 s before the other, the first plan put all 24 tasks on it, and 12
migrations followed. The first guess, that the planner had reports from only that worker, was wrong: withholding
them changed nothing. The planner continues from its earlier placements, including those made during the wait for
workers. Those plans now come from a planner that is discarded.
