# Large records, and those of a removed handoff, could never be replayed

**Found by** a review of the known issues. A record over 31 MiB kept only an excerpt. A record of a removed handoff, input topic or `combine` had no replay header.

**Cause.** No replayable form had been built for them.

**Fix.** From level 5 on, `LargeDeadLetters` keeps a large record in the task's state, and `OrphanedRecords` gives the others a header.
A record that its codec refuses is replaced by the input of the stateless stages that made it (`StageInput`).
[The decision](../../decisions/dead-letter-states.md#records-that-had-no-replayable-form) has the options, and why other refused records stay unreplayable.

An independent test of upgrades had also shown that a replay of the log could omit such dead letters unnoticed. From level 5 on, a block that has them, or failed replays, logs one more checksum.

**Test.** `LargeDeadLettersTest`, `OrphanReplayTest` and `UnreplayableDeadLettersTest`.

**Cost.** A large record takes its size in the state, in every shard after a resharding. Speed was not measured.
