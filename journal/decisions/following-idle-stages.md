# An idle stage follows the topics that it meets later

**Problem.** A reader [must not pass](../bugs/event-time/idle-stage-is-passed.md) the outputs that an idle window, join or timer still holds. Nor may an idle topic hold a live one.

Only the last option was built. The others were compared by what they get wrong.

| Option | What goes wrong |
| --- | --- |
| Such a stage never reports "idle" | A topic that stays silent stops every later union and join for good. |
| It reports its earliest pending output, and is skipped if it has none | The reader passes the start of the current window. Current records that resume within that window then give a late result. |
| The reader asks the stage to advance | A backward channel in the exchange, new logged inputs, and a round trip for each stage in sequence. |
| The stage reads the other topics' first links from the summary | Chosen. |

The summary already has those links. No record arrives on them, so their order against the records does not matter, and no format changed. The stage merges them like its own inputs,
so holds and confirmations apply as if the topics had met before it.

Only the first delaying stage on a path follows, since the later ones take its watermark. A deduplication emits at once, so it does not follow, and can be skipped.

With several readers, the stage follows the one that is furthest. Following the slowest would let a delayed or unused topic hold a reader that does not read it.
