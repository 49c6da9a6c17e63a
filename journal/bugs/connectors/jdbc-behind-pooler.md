# Behind PgBouncer, the JDBC sink lost rows

**Found by** a comparison with public reports about other products. In transaction mode, up to 385 rows were missing at a lag of 0, and its settings reached other clients.

**Cause.** Each connection names its prepared statements alike, so one worker executed another's. The settings were those of the session.

**Fix.** [The sink keeps no session state](../../decisions/jdbc-without-session-state.md).

**Test.** `JdbcSinkIT.leavesNothingInAPooledSession`.
