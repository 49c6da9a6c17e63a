# Restarting and changing coordinators

**Problem.** A stress test killed and restarted one coordinator while another of three was down. No leader returned, and 68% of the keys
stalled, because [every start](coordinator-rejoin.md) needed both others. It also showed that a longer `--coordinators` had no effect.

## Telling a restart from an old disk

| Option | Verdict |
|---|---|
| Trust the disk, as Ratis does | An old disk and a lagging peer elect a leader without committed entries. Not built. |
| Trust it after a timeout, or on the one live peer's answer | The absent member may hold a forgotten vote or acknowledgement. Not built. |
| Store the boot id on the disk | A copy from the same boot has the same id. Not built. |
| Record each position in the object store | Elections would need the store. Not built. |
| Record each position in tmpfs | Chosen. A reboot and a new pod still need all members. |

A file in tmpfs alone is wrong. If an id runs on a second machine and then returns to the first, the old disk and the old file agree.
So a member that cannot confirm its disk registers a new token with its peers, and a file counts only while a majority knows its token.

Two simpler forms fail on paper. Recording an entry before it is written makes a kill between the two look like an old disk.
Adding the peers' positions to a confirmed floor makes a second kill, before the catch-up, need all members again.

The same witness replaces the special case for a Raft server that restarts within its process.
With it, the stress case has a leader and no stalled key.

## Changing the members

A new node joins first and is added by a command, so Ratis catches it up before it counts. Changes are of one node, and a replacement is two.

- Refusing every list that differs from Raft's would stop each unchanged coordinator at its next crash. A node stores the
  list that it was accepted with, and only a new or edited one is checked.
- Addresses cannot come from Raft's configuration alone, since a stopped cluster can be moved to other ports.
- A probe asks the members of the most current log among its answers. Its own list is as old as its disk.
- The first campaign with replacements (seed 381641) failed: a new node heard the leader's list before it started Ratis, which refuses a group
  without its own server. The tests in one process had always given it the full list.

## Ratis 3.3.1

It fixes the match index after a heartbeat, so that patch is gone. The patch for a follower that has lost entries is still needed.
It also stores its first list of members and refuses another, and no longer ignores an unreadable configuration file, so `RaftDirectory` deletes
that list and an empty configuration. `ratis-metrics-default` was available only as 3.3.0.
