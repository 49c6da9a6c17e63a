package dev.ebb.sql.oracle;

import dev.ebb.testsupport.PostgreSql;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** One case's tables in PostgreSQL, which last until it is closed. */
final class BatchResults implements AutoCloseable {
  /** The rows of a query as JSON, and the number of those that it must report instead. */
  record Result(List<String> rows, int errorCount) {}

  private final java.sql.Statement statement;

  BatchResults(Connection connection, OracleCase oracleCase) throws SQLException {
    connection.setAutoCommit(false);
    statement = connection.createStatement();
    statement.setEscapeProcessing(false);
    for (SourceTable table : oracleCase.tables()) {
      statement.execute(table.formatPostgres());
    }
  }

  /** Connects to a new database, and defines what the queries need. */
  static Connection prepareDatabase(PostgreSql server) throws IOException, SQLException {
    Connection connection =
        DriverManager.getConnection(server.getUrl(), PostgreSql.USER, PostgreSql.PASSWORD);
    try (InputStream functions = BatchResults.class.getResourceAsStream("functions.sql");
        var statement = connection.createStatement()) {
      statement.execute(new String(functions.readAllBytes(), StandardCharsets.UTF_8));
      statement.execute("SET jit = off");
    }
    return connection;
  }

  void applyChanges(List<SourceTable.Change> changes) throws SQLException {
    statement.execute(
        changes.stream().map(SourceTable.Change::postgres).collect(Collectors.joining()));
  }

  Result runQuery(Query query) throws SQLException {
    int errorCount = 0;
    for (String counter : query.hasExactErrors() ? query.errorCounts() : List.<String>of()) {
      errorCount += Integer.parseInt(selectColumn(counter).getFirst());
    }
    return new Result(
        selectColumn("SELECT to_json(t) FROM " + query.formatPostgres("t")), errorCount);
  }

  @Override
  public void close() throws SQLException {
    try (statement) {
      statement.getConnection().rollback();
    }
  }

  private List<String> selectColumn(String sql) throws SQLException {
    var values = new ArrayList<String>();
    try (ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        values.add(rows.getString(1));
      }
    }
    return values;
  }
}
