package dev.ebb.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;

/**
 * A PostgreSQL server on loopback, with the programs in the directory {@code EBB_POSTGRESQL_BIN}.
 */
final class PostgreSql implements AutoCloseable {
  static final String USER = "ebb";
  static final String PASSWORD = "staple-orange-window";

  private final Path directory;
  private final int port;

  PostgreSql(int port) throws IOException, InterruptedException {
    this.port = port;
    directory = Files.createTempDirectory("ebb-postgresql");
    Files.writeString(directory.resolve("password"), PASSWORD);
    if (isRoot()) {
      Files.setOwner(
          directory,
          directory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName("nobody"));
    }
    runProgram(
        "initdb",
        "--no-sync",
        "--encoding=UTF8",
        "--locale=C",
        "--auth=scram-sha-256",
        "--username=" + USER,
        "--pwfile=password");
    startServer();
  }

  String getUrl() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres";
  }

  /** Returns each row as its values, separated by spaces. */
  List<String> executeSql(String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(getUrl(), USER, PASSWORD);
        Statement statement = connection.createStatement()) {
      var lines = new ArrayList<String>();
      if (statement.execute(sql)) {
        ResultSet rows = statement.getResultSet();
        while (rows.next()) {
          var line = new StringJoiner(" ");
          for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
            line.add(rows.getString(column));
          }
          lines.add(line.toString());
        }
      }
      return lines;
    }
  }

  /** Ends the server without a shutdown, so that it must recover. */
  void crashAndRestart() throws IOException, InterruptedException {
    runProgram("pg_ctl", "stop", "--mode=immediate");
    startServer();
  }

  @Override
  public void close() throws IOException {
    try {
      runProgram("pg_ctl", "stop", "--mode=immediate");
    } catch (InterruptedException e) {
      throw new IOException(e);
    }
    try (Stream<Path> files = Files.walk(directory)) {
      files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
    }
  }

  private void startServer() throws IOException, InterruptedException {
    runProgram("pg_ctl", "start", "--log=server.log", "--options=-h 127.0.0.1 -k '' -p " + port);
  }

  private void runProgram(String name, String... arguments)
      throws IOException, InterruptedException {
    // PostgreSQL refuses to run as root.
    var command =
        new ArrayList<String>(isRoot() ? List.of("runuser", "--user=nobody", "--") : List.of());
    command.addAll(
        List.of(Path.of(System.getenv("EBB_POSTGRESQL_BIN"), name).toString(), "--pgdata=data"));
    Collections.addAll(command, arguments);
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  private static boolean isRoot() {
    return System.getProperty("user.name").equals("root");
  }
}
