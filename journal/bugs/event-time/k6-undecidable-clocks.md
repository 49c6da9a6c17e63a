# K6: backlogs, delayed feeds and wrong clocks

**Found by** the design of [the skew rules](../../decisions/source-watermarks.md).

## A record dated now amid a backlog: fixed

It was taken for the backlog's end, so the rest of the backlog was late. The first judgment was that nothing tells it from a real end. But the two mistakes are
not equal: waiting at a real end costs only time.

| Option | Judgment |
| --- | --- |
| Require several current records | Keeps the windows of a sparse stream open. |
| Wait for the idle timeout | Delays the windows after every backlog, by up to hours. |
| Wait while old event times still rise | A slow clock rises for ever. |
| Wait while the backlog gains, checked after growing periods | Chosen: `TimeJump`. |

**Tests.** `InputBacklogTest`, and `DelayedInputTest.waitsForABacklogThatContainsACurrentRecord`.

**Cost.** A backlog that ends with a jump to the present closes its last windows up to 3 s later. If it went on after the jump, they wait up to two idle timeouts.
`trackEventTime` keeps each batch's event times in an array. Speed was not measured.

## What has no fix

Each case has a twin with the same inputs, for which the documents promise the opposite result.

| Inputs of a partition | One cause needs | The other needs |
| --- | --- | --- |
| Event times stay ten minutes behind the task's time and the other partitions | A delayed feed: wait for it, or its records are late. | A slow clock: skip it, or all windows are delayed by its error, which may be years. |
| Old event times, one record dated now, and then nothing for a while | A pause of the backlog: ignore that record. | The backlog's end: close its windows. |

Only the pipeline's author knows which holds. A maximum skew above the feed's delay selects the first row's first cause. Late records are not lost: they go to `sendLateTo` or the dead letters.
