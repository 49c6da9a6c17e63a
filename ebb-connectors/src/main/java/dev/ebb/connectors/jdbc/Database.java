package dev.ebb.connectors.jdbc;

import java.io.IOException;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs a sink's transactions over one connection, and over another only while two overlap. None
 * leaves anything in its session, which a pooler may give to another client next.
 */
final class Database implements AutoCloseable {
  /**
   * The settings of each transaction:
   *
   * <ul>
   *   <li>A paused worker must not keep its partitions' offsets locked. See also {@link
   *       #END_STALLED}, for which the advisory lock marks the transaction.
   *   <li>A wait for such a lock must end, since only a new connection ends its holder.
   *   <li>A statement must end before the driver's timeout, which leaves the backend running.
   *   <li>A plan that was made while the table was small would scan it for each record.
   *   <li>That setting gives a trigger's unavoidable scan a cost at which it would be compiled.
   *   <li>Retention deletes the records of a commit, so it must be durable.
   * </ul>
   */
  private static final String CONFIGURE =
      """
      SELECT set_config('idle_in_transaction_session_timeout', '10s', true),
        pg_advisory_xact_lock_shared(6644322, 1),
        set_config('lock_timeout', '12s', true),
        set_config('statement_timeout', ?, true),
        set_config('enable_seqscan', 'off', true),
        set_config('jit', 'off', true),
        set_config('synchronous_commit',
          replace(current_setting('synchronous_commit'), 'off', 'on'), true),
        set_config('TimeZone', ?, true),
        set_config('DateStyle', ?, true)
      """;

  /**
   * The server applies no timeout while it waits for the rest of a statement. A transaction that
   * has locked no row may be sending its records, and so has the whole statement timeout.
   */
  private static final String END_STALLED =
      """
      SELECT pg_terminate_backend(pid) FROM pg_stat_activity
      WHERE pid IN (SELECT pid FROM pg_locks
          WHERE locktype = 'advisory' AND classid = 6644322 AND objid = 1 AND objsubid = 2)
        AND usename = session_user AND state = 'active' AND wait_event = 'ClientRead'
        AND now() - state_change > interval '1 ms'
          * least(nullif(?, 0), CASE WHEN backend_xid IS NOT NULL THEN 10000 END)
      """;

  private static final String INSUFFICIENT_PRIVILEGE = "42501";

  private static final double STATEMENT_SHARE_OF_TIMEOUT = 0.8;

  interface Transaction<T, E extends Exception> {
    T execute(Connection connection) throws SQLException, IOException, E;
  }

  private record Session(Connection connection, TimeSettings times) {}

  private final Driver driver;
  private final String url;
  private final Properties properties;
  private final AtomicReference<@Nullable Session> idleSession = new AtomicReference<>();
  private volatile boolean isClosed;

  Database(Driver driver, String url, Properties properties) {
    this.driver = driver;
    this.url = url;
    this.properties = properties;
  }

  /** Commits {@code transaction} unless it throws. */
  <T, E extends Exception> T runTransaction(Transaction<T, E> transaction)
      throws SQLException, IOException, E {
    Session idle = idleSession.getAndSet(null);
    Session session = idle != null ? idle : openSession();
    try {
      configureTransaction(session);
      T result = transaction.execute(session.connection);
      session.connection.commit();
      return result;
    } catch (SQLException e) {
      // After a failover, a new connection may reach another server.
      session.connection.close();
      throw e;
    } finally {
      releaseSession(session);
    }
  }

  @Override
  public void close() throws SQLException {
    isClosed = true;
    Session idle = idleSession.getAndSet(null);
    if (idle != null) {
      idle.connection.close();
    }
  }

  private Session openSession() throws SQLException {
    Connection connection = driver.connect(url, properties);
    try {
      endStalledTransactions(connection);
      TimeSettings times = TimeSettings.read(connection);
      connection.setAutoCommit(false);
      return new Session(connection, times);
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  private static void endStalledTransactions(Connection connection) throws SQLException {
    try (PreparedStatement end = connection.prepareStatement(END_STALLED)) {
      end.setLong(1, getStatementTimeoutMs(connection));
      end.execute();
    } catch (SQLException e) {
      // A server may hide its activity, and the sink then waits for the stalled worker.
      if (!INSUFFICIENT_PRIVILEGE.equals(e.getSQLState())) {
        throw e;
      }
    }
  }

  private static long getStatementTimeoutMs(Connection connection) throws SQLException {
    return (long) (STATEMENT_SHARE_OF_TIMEOUT * connection.getNetworkTimeout());
  }

  private static void configureTransaction(Session session) throws SQLException {
    try (PreparedStatement configure = session.connection.prepareStatement(CONFIGURE)) {
      configure.setString(1, Long.toString(getStatementTimeoutMs(session.connection)));
      configure.setString(2, session.times.zone());
      configure.setString(3, session.times.dateStyle());
      configure.execute();
    }
  }

  private void releaseSession(Session session) throws SQLException {
    if (!tryRollBack(session.connection) || !idleSession.compareAndSet(null, session)) {
      session.connection.close();
    } else if (isClosed) {
      close();
    }
  }

  /** Returns whether {@code connection} can run another transaction. */
  private static boolean tryRollBack(Connection connection) {
    try {
      connection.rollback();
      return true;
    } catch (SQLException _) {
      return false;
    }
  }
}
