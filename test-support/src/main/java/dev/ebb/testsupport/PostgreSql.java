package dev.ebb.testsupport;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A PostgreSQL server on loopback, with the programs in the directory {@code EBB_POSTGRESQL_BIN}.
 */
public final class PostgreSql implements AutoCloseable {
  public static final String USER = "ebb";
  public static final String PASSWORD = "staple-orange-window";
  public static final Path PGBOUNCER = Path.of("/usr/sbin/pgbouncer");

  private final Path directory;
  private final int port;
  private @Nullable Process pooler;

  public PostgreSql(int port) throws IOException, InterruptedException {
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

  public String getUrl() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres";
  }

  /** Starts PgBouncer, which lends one backend to each transaction in turn, and returns its URL. */
  public String startPooler(int poolerPort) throws IOException {
    Files.writeString(directory.resolve("users"), "\"%s\" \"%s\"".formatted(USER, PASSWORD));
    Files.writeString(
        directory.resolve("pooler.ini"),
        """
        [databases]
        postgres = host=127.0.0.1 port=%d
        [pgbouncer]
        listen_addr = 127.0.0.1
        listen_port = %d
        unix_socket_dir =
        auth_type = scram-sha-256
        auth_file = users
        pool_mode = transaction
        default_pool_size = 1
        ignore_startup_parameters = extra_float_digits
        %s
        """
            .formatted(port, poolerPort, isRoot() ? "user = nobody" : ""));
    pooler =
        new ProcessBuilder(PGBOUNCER.toString(), "pooler.ini")
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("pooler.log").toFile())
            .start();
    String url = "jdbc:postgresql://127.0.0.1:" + poolerPort + "/postgres";
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptions()
        .until(() -> executeSql(url, "SELECT 1").size() == 1);
    return url;
  }

  public List<String> executeSql(String sql) throws SQLException {
    return executeSql(getUrl(), sql);
  }

  /** Returns each row as its values, separated by spaces. */
  public List<String> executeSql(String url, String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url, USER, PASSWORD);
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
  public void crashAndRestart() throws IOException, InterruptedException {
    runProgram("pg_ctl", "stop", "--mode=immediate");
    startServer();
  }

  @Override
  public void close() throws IOException {
    if (pooler != null) {
      pooler.destroyForcibly();
    }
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
    if (process.waitFor() != 0) {
      throw new IOException(name + " has failed: " + output);
    }
  }

  private static boolean isRoot() {
    return System.getProperty("user.name").equals("root");
  }
}
