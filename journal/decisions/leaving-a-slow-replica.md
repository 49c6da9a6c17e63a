# Leaving a slow replica

## Problem

An entry waits for all three replicas, so a node that stalled for 800 ms delayed other workers' alerts: their p99 was 310 to 340 ms with five workers, and 690 to 900 with three.
The writer already has the means to write to a further replica, since segments may overlap and it keeps a spare without each of them. It used them late, for two reasons:

1. Each detection doubled the threshold, which then took 23 s to halve. After two stalls it stayed at 240 ms instead of 60.
2. A replica that had stalled was left out of all spares for up to 16 s. Among four nodes, the next stall of another one then found no spare, which tripled the threshold and cost the third copy.

## Options

| Option | Verdict |
| --- | --- |
| Acknowledge at two of three | It removed nearly all of the delay in a trial, but a seal could no longer trust one replica. |
| Keep both segments open, and take the first to finish | It gains over leaving only if the slow replica answers within the spare's commit of 7 ms. The seal would need a new rule. |
| A fixed threshold of 60 ms | In a bulk load on one-core VMs, a tenth of the commits took over 30 to 95 ms, and a hundredth over 70 to 220. Each switch costs two Raft entries. |
| **A threshold that follows a quantile** | A lag over half of it adds 20 ms, and 64 shorter ones take that back. One stall is forgotten within two seconds. |

Neither change touches the protocol, so the models in `spec/` stand.

## Result

`LogWriterTest` pauses another replica for 800 ms every 3.8 s, in virtual time. Cells are the longest wait of an entry.

| Nodes | Before | The quantile | Also spares on replicas that were slow |
| --- | --- | --- | --- |
| 3 | 449 ms | at most 260 | at most 260 |
| 4 | 447 ms | 209 | at most 120, with three copies throughout |

Three nodes keep their longer wait, so that a pause of 150 ms does not cost the third copy. An alert that meets such a stall is still late there. This was not timed on processes.
