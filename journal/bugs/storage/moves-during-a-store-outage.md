# A move during an outage of the object store can wait for its end (open)

An independent test of the migrations found two stalls on real processes, with the store's server paused. No answer was wrong. Both causes were read in the code, and neither has a fix or a test yet.

| Symptom | Runs | Likely cause | Proposed fix |
| --- | --- | --- | --- |
| A moved task waits over 20 s for cold rows that its source holds. | 3 of 6, and none of 3 with a store that runs or refuses. It is unknown whether 0.4.0 has it. | `RemoteReader` repeats a slow blocking read only at the store. One timeout of a peer also marks the file as missing there. | Ask the peer again while the store has not answered. |
| A task whose files are all local cannot move until the store returns. | 1 of 6, and also on 0.4.0 | `RunSet` deletes merged runs that the committed checkpoint still lists. A task that has moved once has no local indexes either. | Keep those files until the next checkpoint, unless the disk is low. |
