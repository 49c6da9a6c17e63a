# A worker that stalled within a statement blocked the JDBC sink without limit

**Found by** an independent test of the connectors. After one pause amid a batch, 33,332 rows were still missing 160 s later.

**Cause.** `idle_in_transaction_session_timeout` applies only between statements, and `statement_timeout` cancels no backend that waits for its client.

**Wrong guess:** that it was enough to send the records before any row is locked. That test's pauses then no longer hit a statement that held row locks, in 499 attempts. But the later statements can be cut too, and the
table's lock is held throughout, so one `ALTER TABLE` behind it blocked all writers.

**Fix.** An advisory lock marks each of Ebb's transactions. A wait for a lock ends after 12 s, and each new connection ends the marked backends of its user that have waited for the rest of a statement:
for 10 s if they have locked rows, and else for the statement timeout, since a slow link may need that long for a batch.

**Rejected.** `fenceWriter` with `pg_terminate_backend`. It runs once, so a writer that stalls later is missed, and behind a pooler a running writer's backend can be another client's a moment later.

**Cost.** One more query per connection. A sink behind any lock shows `retrying` after 12 s, and not 48 s.

**Test.** `JdbcSinkIT.endsTheTransactionOfAWriterThatIsPausedWithinAStatement`, which cuts each of three statements.
