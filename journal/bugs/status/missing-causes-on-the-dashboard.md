# The dashboard lacked causes, and showed old figures as current

- **Found by** operators' trials, in which a reader had to explain an incident from the page alone.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A profile had none of the pipeline's methods. | `Profiler` knew them by the class of their loader, which had changed when bytecode rewriting arrived. The test only checked the output's frame. | `JarLoader` names the class. |
| After a failure of the leader and its worker, the delay was 234 ms while a producer waited for that worker. | The new leader had never seen input of the worker's tasks, so their silence looked normal. | If most other tasks of the chain have steady input, such a task counts as waiting since the election, at their mean rate. |
| A lost quorum left no event, and its late windows named a stall. | Nobody can write the history without a leader. | Each coordinator measures how long it has seen no leader (`LeaderAbsence`), and the next leader records more than 6 s. |
| The planner's reason looked current minutes after its scaling. | It had no time. | `reason_age_ms` |
| Nothing said why a pipeline wrote to its own topic of rejected records. | Only dead letters had examples. | `/output-errors` |
| Hot keys that differ near their end looked equal. | They were cut twice, by the worker and by the page. | Up to 2,000 characters, which wrap. |

## The offered rate during a backlog

In one recording the page showed 17,599 records/s while the producer's rate had changed. All partitions were 23 to 33 s behind, and the figure was the true rate of that time.
The later records are still in the producer, so no node can know them. The page, `ebb status` and the metrics now give the figure's age.
