# A disk from before `ebb recover` ended the quorum

**Found by** an independent test of the coordinators. All three started empty and recovered. One then returned with its earlier disk, and the cluster had no leader and gave no reason.

**Cause.** The recovered Raft log starts again at term 1, so the earlier one counted as the most current. The two logs also have different entries under one term and index,
which Raft takes for equal. A good disk that returned before `ebb recover` had that problem too: the two empty members kept their own first entries.

**Fix.** A Raft directory stores its *generation*: 0 until its entries create a cluster, and higher after each recovery. A probe derives no floor from logs of several generations.
The earlier log is renamed to `raft.replaced` if a voter or a majority has a later one, or if it has no cluster (`ReplacedLog`).

- A random id per Raft log, the proposed fix, misses a recovery that continues an old log, and does not say which side yields.
- Letting any later generation win would let one disk from a recovery drill replace a working cluster's logs.
- The first version still failed: the old disk was *ahead* of the local witness, which therefore confirmed it. Only members of the same generation now confirm a token.

**Cost.** One synced file per Raft directory. The answers carry the generation from feature level 5, so an upgraded cluster is protected once its level is raised.

**What remains.** If a majority has elected a leader from old disks, and the current disk returns before a recovery, the generations are equal. The guide says to empty the others.

**Tests.** `RatisRejoinTest.discardsALogFromBeforeARecovery` and `keepsALogThatReturnsBeforeARecovery`.
