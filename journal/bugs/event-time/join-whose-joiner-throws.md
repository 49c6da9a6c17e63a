# A join lost all pairs of a record whose joiner had thrown

**Found by** an independent test of the operators, by reading. `JoinTest.keepsEachFailedPairForItsReplay` reproduces it: three of six pairs were never emitted.

**Cause.** The exception undid the whole call, so the record was neither stored nor paired with its other partners. Its dead letter was replayed after those had expired, and silently gave nothing.

**Fix.** The join stores the failed pair, and a timer tries it again. If that fails too, the timer's dead letter replays exactly that pair.
A stage of its own for the joiner, as the event-time joins have, would change the stages of every stored pipeline version.

**Cost.** The joiner runs twice for a pair that fails. Its dead letter has the key and the error, but not the records, and a discarded one leaves its pair in the state.
