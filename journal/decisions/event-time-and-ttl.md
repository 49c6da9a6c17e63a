# Event time, TTL and the test driver

None of the options below was timed. They were compared by what they would get wrong.

## Watermarks

A window's result depends on when its watermark arrives, and a replay must repeat that.

| Option | Outcome |
| --- | --- |
| Each window task derives a watermark from the records that it receives | Needs no messages. But during a source task's recovery the other partitions advance it, and the whole backlog is late. |
| The coordinator gathers watermarks from the reports | Not ordered with the records, and puts the coordinators on the path of a result. |
| Watermarks are handoffs on the edges that need them | Chosen. They are logged, ordered and deduplicated like records, and the handoff code does not change. They cost senders x targets slices per 200 ms while time advances. |

The sender declares itself idle, by its logged time. A receiver cannot tell an idle sender from a dead one.
Three cases needed a rule of their own:

- After an outage the task's time jumps, and it would turn idle just before the producer's retry. Idle time
  therefore adds up in steps that each count at most a fifth of the timeout.
- When all partitions are idle, the first one of a burst would decide the watermark alone. The merger waits for the others.
- One event time far in the future would make everything late for good. It counts as at most the task's time.

A record with some closed and some open sliding windows is late as a whole. Counting it in the open ones would
leave results that no set of inputs explains, and the simulation's checker could not be exact.

## TTL

A deadline stored with each value would add a check to each read, and would delete nothing that is never read again.
Deleting at the start of each block makes reads free, and `size()` right. The deletion works on raw bytes, because
after a restart a descriptor is unknown until user code names it. This was [later replaced](state-kinds.md).

## The test driver

A replay with one new set of functions misses a counter in a field, which counts to the same values again. The driver
therefore defines the pipeline anew at every step of the replay.

A wrong guess about Jackson: `FAIL_ON_NULL_FOR_PRIMITIVES` does not reject an absent primitive of a record, which became 0.
The JSON format marks primitives as required.

## Does the simulation's checker find anything?

Two bugs were planted. Not storing the watermark state failed 12 of 12 seeds. Accepting a record into a
session that had closed passed all 12 at first: events were at most 500 ms old, and so hardly ever late. With ages of up
to 1,000 ms it fails 10 of 12.
