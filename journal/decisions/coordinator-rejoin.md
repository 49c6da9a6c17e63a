# A coordinator with an old or empty disk

Raft assumes that a member never forgets a vote or an acknowledged entry. One that does can form a quorum with a
lagging member and elect a leader without committed entries: ownership records and log segments would roll back.
An old disk looks exactly like a current one, so whatever is done must be done at every start.

## Options

These come from reading the source of Ratis 3.2.1. Only the last was built.

| Option | Why not |
|---|---|
| Ratis's own check, which ignores votes from an empty log | It applies only if the candidate knows of a commit, and not to an old log. |
| Start as a listener, and change the configuration | A member takes its role from its stored configuration, which is what is old. A change needs a leader, so a whole-cluster restart needs a second mechanism. |
| A new Raft id at each start | The same need for a leader, and two commits at every restart. |
| Pause elections | It stops the member's candidacy, but not its votes. |
| Copy the most current member's directory before starting | It depends on Ratis's file layout, and on a consistent copy of a running member. |
| Ask the others for a floor, and filter Raft's requests | Chosen. |

The floor needs no copy and no special case for the first start. The member votes as if it had the most current
log and had voted in the highest term, and Raft's ordinary replication brings the entries. Ratis has no hook for
votes, but it loads its transport by class name, so a proxy around the Netty transport sees every request.

## Whose answers suffice

- With three members, the leader's answer alone does not. The third may lead a later term on the strength of a
  forgotten vote. A live quorum without the restarted member is both others anyway.
- With five, three answers without the leader do not. The leader may count a forgotten acknowledgement of an
  entry that none of the three has yet.
- With five, a silent member may be a candidate that holds a forgotten vote, in a term that nobody else has seen.
  Ratis abandons an election after 1.6 s, so the survey insists on all answers for 5 s. This is the one timing
  assumption. Requiring all five would remove it, but with one machine dead, two restarts would end the quorum.

An answer includes the sender's own floor. A second lost disk during the catch-up then causes a wait and not a loss.

With the filter disabled, the tests on real Ratis elect a leader without the committed entries, from an old disk and
from an empty one.

## Two defects in Ratis's leader

The test that restores a backup with an uncommitted tail under a live leader never finished at first.

1. The leader never lowers a follower's match index, and after an inconsistency it resumes from there. The first
   attempt threw an exception, which makes Ratis restart the appender with a new match index. That looped.
2. The log of that loop showed a match index of 4 for a follower whose entry 4 was from another term. The reply to
   a heartbeat names the end of the follower's log, and the default appender, which the Netty transport uses,
   takes all of it as matching. By the source, this needs no old disk: a deposed leader with an uncommitted tail
   can be counted toward the commit of entries that it lacks.

The proxy now keeps a heartbeat's reply from advancing the match index, and resets that index in place. A restarted
appender was wrong for a second reason: Ratis treats its follower as not caught up, and its acknowledgements no
longer trigger a commit.
