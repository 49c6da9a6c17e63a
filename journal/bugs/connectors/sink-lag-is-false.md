# A sink reported a false lag

| Found by | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| An independent test of the connectors | The lag fell from 500 to 0 when the command was repeated during an outage. | Only lanes measured it, and a sink has none until it is prepared. | `LagMeter` measures it from the sink's group meanwhile. | `SinkLaneTest.measuresTheLagWithoutTheTargetDuringAPreparation` |
| The work on restores | The lag was about 10^15 while records from before a restore were uncopied. | It was a difference of offsets, which jump at a restore. | The owner counts the records, and bisects the chunks' headers for the gaps. | `OutputPartitionTest.countsNoGapAmongTheRecordsFromAnOffset` |

A stored list of the gaps would be exact, but earlier restores have left none. The bisection misses a gap only if the backlog's bytes could hold that many records. A first restore's gap is always larger.

A source whose broker is down cannot know its lag, and reports 0 while its preparation waits.
