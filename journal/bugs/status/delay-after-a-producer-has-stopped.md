# A producer that had stopped counted as delayed

**Found by** the change that made the status count blocked producers. For up to 45 s, the status showed a growing delay without any input.

**Cause.** A producer that waits for a failed or throttling node sends nothing to the others, so silence after steady input counted as a wait.

**Fix.** A worker reports the tasks whose latest batch came on a connection that has closed. Their silence is no wait. A failed task's next owner has seen no connection,
so a failure also explains no silence if a disconnection was the cluster's last sign of producers. If that was only a reconnection, the next records restore the backlog.

**Cost.** One field of the workers' reports, from feature level 5 on, and one map entry that each produced batch overwrites.

**Left.** A producer that stays connected, or writes through HTTP or a forwarder, looks the same whether it is idle or blocked. Ignoring its silence had hidden a real delay of 22 s.

**Tests.** `DiagnosticianTest`, with one expected failure.
