# Two totals fell after a change of leader

**Found by** a review, after a report that counters reset at an election. Most are documented to count since the election. Two that cover the cluster's life were wrong:

- The longest migration pause was committed only every 2 s, so a leader's crash could lose it for good. A new maximum is now committed at once.
- A new leader had no dead-letter count for a task that was paused for a migration, but exported the chain's total as complete.
  Prometheus would take that for a reset and then an increase, and raise the documented alert. Such tasks now count.

**Test.** `TotalsAfterElectionTest`.

**Cost.** One Raft entry for each new maximum.
