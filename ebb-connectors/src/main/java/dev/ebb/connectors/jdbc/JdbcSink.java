package dev.ebb.connectors.jdbc;

import dev.ebb.api.sink.SinkContext;
import dev.ebb.api.sink.SinkWriter;
import dev.ebb.api.sink.TransactionalSink;
import java.io.IOException;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.SequencedMap;
import java.util.ServiceLoader;
import java.util.logging.Level;
import java.util.logging.Logger;

/**
 * Upserts into a table. Each transaction compares and sets its offsets, so no writer needs a fence.
 */
final class JdbcSink implements TransactionalSink {
  /** The server's detail would put a rejected row's values into the status. */
  private static final Map<String, String> DRIVER_DEFAULTS =
      Map.of("ApplicationName", "ebb", "socketTimeout", "60", "logServerErrorDetail", "false");

  private static final String SESSION_SETUP =
      String.join(
          ";",
          // A paused worker would otherwise keep its partitions' offsets locked.
          "SET idle_in_transaction_session_timeout = '10s'",
          // A plan that was cached while the table was small would scan it for each record.
          "SET enable_seqscan = off",
          // That gives a trigger's unavoidable scan a cost at which each call would be compiled.
          "SET jit = off");

  /** The driver would log a URL that it cannot parse, with its password. */
  private static final Logger DRIVER_LOG = Logger.getLogger("org.postgresql");

  static {
    DRIVER_LOG.setLevel(Level.OFF);
  }

  private interface Transaction<T> {
    T execute(Connection connection) throws SQLException, IOException;
  }

  private final String url;
  private final String tableName;
  private final Properties driverProperties = new Properties();
  private final Driver driver;
  private final OffsetTable offsets;

  JdbcSink(SinkContext context) {
    url = context.getRequired(JdbcSinkFactory.URL_PROPERTY);
    tableName = context.getRequired(JdbcSinkFactory.TABLE_PROPERTY);
    driverProperties.putAll(DRIVER_DEFAULTS);
    driverProperties.putAll(context.properties());
    driverProperties
        .keySet()
        .removeAll(List.of(JdbcSinkFactory.URL_PROPERTY, JdbcSinkFactory.TABLE_PROPERTY));
    offsets = new OffsetTable(context);
    // DriverManager would not find a plugin's driver.
    driver =
        ServiceLoader.load(Driver.class).stream()
            .map(ServiceLoader.Provider::get)
            .filter(this::acceptsUrl)
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "the JDBC URL must be of the form jdbc:postgresql://HOST:PORT/DATABASE"));
  }

  @Override
  public void prepareTarget() throws IOException {
    runTransaction(
        connection -> {
          OffsetTable.createIfAbsent(connection);
          return TargetTable.describeTable(connection, tableName);
        });
  }

  @Override
  public SequencedMap<String, Position> readPositions() throws IOException {
    return runTransaction(offsets::readPositions);
  }

  @Override
  public void storeStartOffsets(Map<Integer, Long> startOffsets) throws IOException {
    runTransaction(connection -> offsets.tryStoreStart(connection, startOffsets));
  }

  @Override
  public SinkWriter openWriter(String writerId) throws IOException {
    try {
      return new JdbcSinkWriter(openConnection(), tableName, offsets);
    } catch (SQLException e) {
      throw new IOException("cannot connect to the database", e);
    }
  }

  private <T> T runTransaction(Transaction<T> transaction) throws IOException {
    try (Connection connection = openConnection()) {
      T result = transaction.execute(connection);
      connection.commit();
      return result;
    } catch (SQLException e) {
      throw new IOException("cannot use the database", e);
    }
  }

  private Connection openConnection() throws SQLException {
    Connection connection = driver.connect(url, driverProperties);
    try (Statement statement = connection.createStatement()) {
      statement.execute(SESSION_SETUP);
      connection.setAutoCommit(false);
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  private boolean acceptsUrl(Driver candidate) {
    try {
      return candidate.acceptsURL(url);
    } catch (SQLException _) {
      return false;
    }
  }
}
