# Processing a block before it is logged

## Problem

I7 says that a replay never emits different outputs silently. The first design logged a block, processed it
and released its outputs at once. The checksums of those outputs rode on a later block, up to 100 ms later.
A crash in that interval left outputs that a consumer had fetched and that no replay could verify. The
simulation missed it because its scenario waited 300 ms before the crash, and the docs called it a limit.

## Options

1. **Hold outputs for a second commit.** Strict, but it doubles the commits on a path, so the flush interval
   would have to be halved, and messages are the largest cost on small machines. Not built.
2. **Let the targets verify.** Each slice carries a running checksum of its channel, and the target compares
   it. That costs no commit, but a target learns of the divergence only with the next slice, while other
   targets may already have taken the new history. Topics would still need option 1. Not built.
3. **Process first, then log the block and its checksums in one entry.** Chosen.

The first guess was that strictness had to cost a commit per hop. It does not: I1 forbids only that something
leaves a task before it is durable, and says nothing about when the task runs. A hop was "wait for the tick,
commit, process", and is now "wait for the tick, process, commit".

## Consequences

- A task that is behind still logs its blocks on time, and their checksums later. Logging only processed
  blocks would be simpler, but a frame's receipt would then wait for its slowest task.
- State runs ahead of the log. A checkpoint may capture it, since its commit makes it durable by itself.
- The empty blocks that carried the checksums of idle tasks are gone.
- An input that crashes the JVM is usually not logged, and comes back by the sender's retry. A checkpoint
  could then reset the crash count, so only an owner's second checkpoint resets it now.

`DivergenceScenario` now crashes the workers at once, also in the middle of the outputs.
The test of repeated crashes sent its fatal record once and relied on the log to repeat it. Its client now
retries that record, as a Kafka producer does; its assertions are unchanged.
