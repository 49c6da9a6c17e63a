# Late windows named the wrong cause

**Found by** a test of the dashboard in a browser, and a run on 133 VMs.

| Shown | Cause | Fix |
|---|---|---|
| `failover`, for a hot key 10 s after one | A failure explained its own window and the next. | `Failover` ends when all tasks run and the delay has been normal for 3 s. It explains a window whose longest delay began before that. |
| `overload`, for a kill at 10% load | A failure explained no queue, although the next owner replays the log. | It explains every wait but that for a slow disk, unless the delay was already longer than the failover. |
| "19,107 ms: handoff, cause migration" | Under throttling, the producers' 8 s were ignored, and a pause was compared with the remaining 58 ms. | A pause is compared with the sum of the waits. If only the producers are behind, the cause is `backlog`. |
| `slow_producer`, for producers that waited for acknowledgements | The node's answers were not considered. | If it has delayed a batch, the cause is its stall, or `slow_acknowledgement`. Both causes name the settings to change. |

**Wrong guess.** That `migration` appeared without one. Each of the run's 15 such windows had a move.

**Left.** A trace does not show why its producer waited. So answers of under 250 ms that fill a producer's requests in flight are still `slow_producer`, whose advice names that limit first.

**Tests.** `LateWindowsTest`.
