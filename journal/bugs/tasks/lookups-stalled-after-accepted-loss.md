# An accepted loss just after a deploy had added a `lookUp` blocked its input without limit

**Found by** an independent test of the operator's tools. It lost a reader's log before the next checkpoint, and accepted that. All tasks ran, but no later record was acknowledged.

**Cause.** A copy counted down one end marker for each task of its table. The lost log had some of them, and their rows, and nothing repeated them. A sender that lost its log repeated its marker, so the count could also reach 0 early.

**Fix.** From level 5 on, a task stores the time of its accepted loss. Its added copies then start their load again, and report a `RowRequest`, which the leader announces with the loading tables.
The table's tasks log it, and send all rows again. A marker names its sender and the request that it answers, so neither a repeated nor an earlier one counts.

| Option | Verdict |
|---|---|
| End the load at the loss, or repeat only the markers | The copy could lack every row, and lookups would miss them for good. |
| A handoff from the reader to the table | Channels would form a cycle, which backpressure and a resharding's drain exclude. |
| Through the leader | Chosen. The request is repeated for as long as it is unanswered. |

**Test.** `CopyLoadTest` and `TableLoadTest`.

**Cost.** The rows go to every task of the reader's chain, after each accepted loss there. An idle table's task notices the request within 10 s. At level 4 the stall remains: remove the `lookUp`, and add it again.
