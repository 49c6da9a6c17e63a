# Models of the protocols

The simulation samples schedules, and a schedule that needs four unlikely steps in a row may never be
sampled. The seal and the ownership record are small enough to search completely. The models were written
from the code and not from the design, after a review of it. Times are from one core of a
shared AMD EPYC virtual machine.

## How to divide the protocol

Spin was chosen over TLA+ because it is a Debian package. TLA+ was not tried.

| Attempt | Result |
|---|---|
| One model of sealing, with 2 segments on 3 nodes and 2 entries | Unfinished after 18 million states and 100 s. The leader's stale responses multiply each node's states. |
| The same without lost responses, and with 1 entry | Unfinished after 6 million states. |
| `segment` for one segment in full detail, and `log` with abstract segments | 1.0 and 0.8 million states. Chosen. |

The split also gave a stronger claim: the limit of one faulty disk applies per segment, not per cluster.

The first `ownership` model stopped at a violation after 1.2 million states with a single block. It delivered
every route to every worker, and had a step between a command's commit and its outcome. Both only
interleave local steps. Delivering only the routes that have an effect, and dropping the checkpoints of fenced
workers, which are always rejected, made two blocks fit in 1.0 million states. These changes were not measured
one by one.

A block is represented by the worker that admitted it. Two owners that both admit block 1 thus always
disagree, with no choice of input to multiply the states.

## What was found

**An unfinished copy counted as a replica.** When only one node holds a segment's tail, the seal copies it. The
target creates a file first. If that target was a replica with an empty disk, it now answered "restarted, and
has the segment", which looks like an old disk. Two such answers and a silent source sealed the segment as
empty, although the source still had everything. The copy had turned a failure that Ebb can detect into one
that it cannot. The review suspected this, and `segment` confirmed it in 30,000 states.

The first regression test passed without a fix: an unused spare on the same replicas is never copied, so it
stayed lost and held up the seal by accident. The loss needs a writer without that spare, as during a
coordinator outage. The file header now says whether a copy created the file. Not copying to such a replica
would have needed no format change, but a cluster of three with two empty disks would have no target.

**A cancelled migration retried for ever.** The target went on loading the indexes of runs that the next
checkpoint had deleted: 375 requests to the object store in ten simulated minutes, per run. The review found it;
no model covers it.

**A rule that nobody had written down.** `ownership` produced this schedule: a checkpoint commits, its outcome
is lost, the owner is fenced, and the repeated command is rejected. The owner then hands over the task with its
previous checkpoint's name, and every checkpoint of the target is rejected for its wrong parent. The code is
safe, but only because `CoordinatorClient` reports the fence before the outcome, and the worker closes at once.
That was the rule `LEARN_FENCE_BEFORE_OUTCOME`, until the target of a move took its checkpoint from the ownership record.

## Suspicions that were wrong

- A `TransferTask` is accepted as a repeat when the task was in fact assigned to the target after the source's
  failure. The target then runs from the handover without a replay. This is safe: a frozen source's log holds
  exactly the handover's blocks.
- A checkpoint may contain blocks that are not durable, and that the sealed log lacks. They extend the one
  history, and nothing that they caused has left the task.
- A channel ignores failures of earlier attempts, so slices can stay in flight with nobody watching them. The
  rewind for a new owner covers them, and without it `channel` hangs.

## What the review missed

It considered the Java producer's change of epoch after a timeout, and wrongly concluded that the client first
waits for its batches in flight. The fault tests then showed duplicates. A model cannot find a false belief about
a client.

## Not fixed

A store cannot spill during an export. A task that fills half the cache meanwhile stops within a block, where it
cannot be frozen, until the copy's 15 s timeout. This was found by reading and not reproduced.
