# An idle JDBC sink showed no lag while rows were missing

**Found by** an independent trial of production use. So did a check of the code against the specifications of outside systems. The database had returned to an earlier copy, or crashed with `synchronous_commit=off`.

**Cause.** Only a write compared the offsets.

**Fix.** A lane compares its offsets every 5 s, and replaces its writer at a difference. The JDBC sink also commits synchronously.

**Test.** `SinkLaneTest.copiesAgainWhatTheTargetLosesWithItsOffsets`, and `JdbcSinkIT`.

**Cost.** One query per worker and sink every 5 s, on the writer's connection. An empty write would also compare, but would hide the loss from a plugin that only fences.
