# The dashboard showed resolved dead letters as work, and cut or kept the wrong things

**Found by** a test of the dashboard in a browser.

| Shown | Cause | Fix |
|---|---|---|
| A red 75 with replay commands, after all were discarded | The counts are of the dead letters written. | Only pending ones are examples, and only a group with an example has a command. `ebb status` does the same. |
| One character of a hot key per line at 390 px; a backlog of "14,4…" | The other columns took the width; three figures shared a line. | Names stay on one line, and the table scrolls. A chain's box has a further line. |
| Another node's flame graph, after a refused profile | Only a success replaced it. | A request removes it. |
| A `NaN` error for `#day=foo`; March 2 for February 30 | The day was not checked. | The page names the invalid date. |

A counter of the resolved ones was rejected: a discard has only ids, so it lacks the group, and earlier releases have counted none.

**Cost.** A request for examples also reads the states of its page and of the known examples. An open page asks every 4 s instead of every minute, if the cluster has dead letters.

**Tests.** `OperationsIT`, in Chromium, and `RepairIT`.
