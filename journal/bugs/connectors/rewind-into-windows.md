# A rewind corrupted open windows without a word

**Found by** an independent trial. Rewinding a week recomputed no closed window, made 1,054,155 dead letters, and corrupted 32 open sums and 366 sessions.

**Cause.** A rewind keeps the pipeline's state and watermarks. The manual said that records are late for closed windows, and nothing about open ones.

**Fix.** The leader refuses a rewind of an input from which a chain with an event-time stage can be reached, unless it has `--allow-duplicates`. The refusal names the stages, and the procedure that was exact in the trial: a copy of them with new topics.

**Rejected.** Demanding the option for every rewind. Repeating records is the purpose of a rewind into a stateless pipeline, a table or an upsert, and scripts that do it would break.

**Test.** `RewindCheckTest`.
