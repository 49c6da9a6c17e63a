# A handover waited for I/O after its commit

**Found by** an analysis of a full-size day on one-core VMs, in which 86 of 2,016 moves paused their tasks for over 1 s. Only one move was aborted, so the time passed after the target's commit,
where no deadline can apply. On one machine, a stall of 2 s on a *third* worker prolonged 3 of 98 pauses to 1.1 to 1.3 s.

| Cause | Fix | Test in `HandoverTest` |
| --- | --- | --- |
| The last cut was confirmed as soon as its blocks were durable, and so before it got the index of the last commit. The target then asked the leader for the log, and read one empty entry from a replica. 369 of 603 clean handovers did. | The source makes the cut after it has appended that entry, so the cut has the right index from the start. | `readsNoLog` |
| A checkpoint that was committed just before the handover made the promotion wait for its indexes. | The source repeats its offer after each upload, and freezes only once the target has answered, which it does with the indexes loaded. A round does not commit while one of its tasks is frozen. | `freezesOnlyOnceTheTargetHasTheIndexesOfTheLatestCheckpoint` |
| After 100 ms, the source abandoned a block, and the target replayed from the last cut. Queues over 1 MiB stop periodic cuts, so that took up to 5.8 s. | The source abandons a block after 500 ms, and only if the blocks since the cut have taken at most 100 ms and it waits for no read. Otherwise it waits for up to 20 s more, during which the task runs. | `finishesALongBlockInsteadOfReplayingTheEarlierOnes` |
| A task was frozen although the leader had gone silent since its request, or before the target's log had ever committed. Found by reading. | The target answers an offer only while the leader responds, and after an empty entry of its own log. | `freezesNoTaskWhileTheLeaderIsSilent`, `freezesNoTaskUntilTheTargetHasCommittedAnEntry` |

The deadline before the commit fell from 800 to 600 ms, which leaves time for the Raft commit that follows an abort. No message has changed, so the fixes apply at feature level 4.
A target of 0.4.0 answers an offer without waiting for indexes.

**Cost.** A move off an overloaded worker can wait for one more block. A checkpoint round can wait for one pause.

**Rejected.** Holding the confirmation back until the handover needed a further flag in the feed, and kept the index as a correction of a finished cut.

**Wrong guess.** The test of the indexes first passed without the fix: with the object store down, the target reads them from the source.

**What remains.** The target of an abandoned block still reads the log, and a silent replica delays that by 1 s.
