# Records are late after clients could not reach a healthy owner (open)

**Found by** the simulation's ordered seed 5000731003, with a deduplication added to its workload. No client reached one worker for 3.2 s, and the disorder was 2 s. A record of that time was then late for its window.

**Cause.** A partition waits for its producers only after a stall that its owner has seen, or after a failover. This owner stayed healthy, and the block ended before its quarantine, which takes 2.8 to 3.5 s in the simulation.
The first producer to return advanced the watermark, while another one was still in its backoff. It is the case of [a producer whose network fails](k6-undecidable-clocks.md#what-has-no-fix), with the failure at the owner's end.

| Guess | What a run showed |
| --- | --- |
| The keepalive probes of `413490b7` have delayed the quarantine. | With the earlier detection, the seed fails with the same record and watermark. |
| The seed's clock jump on the same worker has caused it. | Without the jump, it fails in the same way. |
| It is new since 0.4.0. | The test below has 8 late records with both versions. With a block added to the unchanged ordered workload, 0.4.0 failed in 1 of 11 seeds. |

**A longer block can go without a quarantine.** Since `a2cdc358`, which follows 0.4.0, an answer of over 250 ms at any worker suspends that detection, because backpressure has the same signs.
In one simulated cluster with such answers, a block of 10 s made a record late. Without that rule, the worker was fenced after 2.8 s, and the outputs were exact.
The rule stays: by reading, a worker whose loop is overloaded stops its reports without any probe, and could then be quarantined wrongly.

**No fix yet.** These were rejected by reasoning, without a run.

| Idea | Why not |
| --- | --- |
| Record a stall when the last client's path answers no keepalive | A client's host that loses power looks the same, and would hold the worker's windows for minutes. The first probe takes a second, and any client that still arrives hides the fault. |
| Wait for each active producer after any silence of its partition | Every producer that finishes or pauses would delay windows. |

A disorder that covers the block and the clients' backoff prevents it. Late records go to `sendLateTo` or the dead letters.

**Test.** `ClientPartitionTest.makesNoRecordLate` is expected to fail. The ordered seeds still draw this fault, so a new one can fail for it: its log has `block from the clients` just before the late record's time.
