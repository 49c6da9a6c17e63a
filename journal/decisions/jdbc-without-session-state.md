# A JDBC sink without session state

**Problem.** A pooler in transaction mode gives each transaction another backend, so named statements collided, and rows were lost.

| Option | µs per row, at 2,000 per transaction | Verdict |
|---|---|---|
| Named statements, as before | 39 to 41 | Wrong behind a pooler |
| `prepareThreshold=0` alone | 218, in one run | It plans each row's statement. |
| Detect the pooler | | Not built. A reload can change its mode under a connection. |
| One statement for all rows | | Not built. Two rows of one key would conflict, and only the server knows which keys are equal. |
| A `DO` block that loops over the records | 40 to 44 | Chosen |

The old and the new sink ran alternately three times, on four shared CPUs, with `fsync` off. A transaction of one row now takes 4.0 to 5.8 ms instead of 1.1 to 2.4 ms, since it plans its own statements.

The records also reach the server before the transaction locks a row. A worker that stalled amid a pipelined batch kept its locks without limit, since its backend was not idle.
