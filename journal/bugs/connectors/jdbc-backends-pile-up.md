# A lock on the table made the JDBC sink leak backends

**Found by** a check of the code against the specifications of outside systems. Each worker left one backend a minute.

**Cause.** The driver's `socketTimeout` only closes the socket, which a waiting backend does not notice.

**Fix.** Each transaction sets `statement_timeout` to 80% of it.

**Test.** `JdbcSinkIT.endsItsStatementOnTheServerIfTheTableStaysLocked`.
