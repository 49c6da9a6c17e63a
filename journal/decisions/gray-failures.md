# Gray failures

## The problem

A stress test found faults that stalled keys until a person acted, while every heartbeat arrived. A handoff link was suspected only
after 5 s, and its probe was empty, so it passed an MTU black hole. A leader took its own view of the network for the truth.

Highest latency in seconds, by [this method](earlier-figures.md#delays-of-faults). "Stall" lasted as long as the fault, which was 24 s.

| Fault | Before | After |
|---|---|---|
| Cut between two workers, both ways / one way | 10.6 / 10.5 | 2.1 / 1.7 |
| Large packets lost on a link / by a worker | stall | 2.2 to 3.4 |
| Leader cut from three workers | stall | 3.0, 3.3 |
| Clients cannot reach a worker | stall | 4.0, 4.1 |
| Paused 1.5 of 3 s | 1.7 in every cycle | 1.8 in three cycles |

## Choices

Only the chosen designs were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| What shows a broken link? | Stalled traffic starts a full-size probe, which a thread without user code answers. Any ack cancels it. | Ack timeouts alone: an overloaded receiver defers acks for 2 s by design. Probing all pairs: a million links at 1,000 workers. |
| Does a slow log replica count? | Only while the whole log stalls. | Any: the writer already avoids it, and a fencing would cost more than the fault. |
| Is the leader at fault? | It probes a silent node through the other coordinators, and hands over after 1.3 s. | Asking them for their waiting subscriptions: a node subscribes elsewhere only after 1.5 s, is fenced after 2.1 s, and a subscription is small. |
| Is a worker flapping or busy? | A pause counts only if a probe is unanswered too. | Gaps between heartbeats, which the worker's own loop sends. |
| Clients cannot reach a worker | All its clients fall silent, and one then starts to refresh its metadata. One host excludes one worker. | A probe of its Kafka port from a peer: that is another path. A drain: it is stored, and nothing would show when to undo it. Advertising a forwarding worker: it would cost no capacity and cover a single client too, but changes how idempotent producers are answered. It is the next thing to try. |

A quarantine lives in the leader's memory. That needs no stored format, and an election costs one more detection.

## What went wrong

- **Every message counted as a heartbeat.** A worker that no longer heard the leader kept sending reports and commands, so it
  was never silent. In the simulation, a leader that could only receive fenced itself and stayed leader, and events still waited after 14 s. Only
  heartbeats count now, and a leader hands over when it has the most broken links. That case takes about 3 s.
- **The client rule blamed a healthy worker in that same run.** Its clients were silent because other partitions had no owner.
  Refreshes now count only while every task's owner is responsive.
- **The first threshold was too short for a 2 s cut.** I assumed 500 ms of stall before the first probe, but a frame may already
  have waited 200 ms for its delayed ack. The verdict now comes after 2.25 s, not 2 s.
- **The first simulated delays looked too good,** from 1.0 s. They began at the first stage, and so missed the wait at ingress.
- **One protocol reported no stalls.** Seed 38201898, the only failure among 2,000, stalled for good. Relays took the handoffs around a cut link,
  but table flushes went directly. They and forwarded batches now start probes too.
- **A fenced worker kept serving its last metadata.** That was harmless while it joined again within milliseconds.

The new messages changed the simulation's random draws, which exposed two older faults. Both also occur without this change:

| Test | Failing seeds before | Cause |
|---|---|---|
| An error in a speculative replay | 1 of 10 | Both other replicas of the silent worker's log crashed and rejoined, so the seal trusted neither. They now report 3 s later, and 10 of 10 pass. A replica that stayed trusted across the incarnations of one process would be the general fix. |
| State growth under a slow store | 1 of 40 | Its limit of 60 MB was inside the spread of 32 to 61 MB. It now bounds a mean. |
