# K6: a delayed feed and a wrong clock have the same records

**Found by** the design of [the skew rules](source-watermarks.md). Not fixed: each case has a twin with the same inputs that needs the opposite result.

| Inputs of a partition | One cause needs | The other needs |
| --- | --- | --- |
| Event times stay ten minutes behind the task's time and the other partitions | A delayed feed: wait for it, or its records are late. | A slow clock: skip it, or all windows are delayed by its error, which may be years. |
| Old event times, one record dated now, and then nothing for a while | A stray record amid a backlog: ignore it, or the rest is late. | The backlog's end: close its windows. |

Only the pipeline's author knows which holds. A maximum skew above the feed's delay selects the first row's first cause. In the second row the stray record breaks the declared maximum disorder.
Requiring several current records would only move the case, and keep the windows of a sparse stream open. Late records are not lost: they go to `sendLateTo` or the dead letters.
