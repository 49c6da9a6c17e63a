package dev.ebb.sql.oracle;

import dev.ebb.testsupport.PostgreSql;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.sql.Connection;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random scripts, whose outputs must equal PostgreSQL's. {@code tools/sql-oracle} sets the seeds.
 */
@EnabledIfEnvironmentVariable(named = "EBB_POSTGRESQL_BIN", matches = ".+")
class OracleTest {
  private static PostgreSql server;
  private static Connection connection;

  @BeforeAll
  static void startServer() throws Exception {
    int port;
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    server = new PostgreSql(port);
    connection = BatchResults.prepareDatabase(server);
  }

  @AfterAll
  static void stopServer() throws Exception {
    connection.close();
    server.close();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listDriverSeeds")
  void outputsEqualBatchResultsAfterEachStep(long seed) {
    checkSeed(seed, oracleCase -> DriverOracle.checkCase(oracleCase, connection));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSimulationSeeds")
  void outputsEqualBatchResultsThroughFaults(long seed) {
    checkSeed(seed, oracleCase -> new SimulationOracle(oracleCase).checkCase(connection));
  }

  static LongStream listSimulationSeeds() {
    return listSeeds(Long.getLong("oracle.count", 12));
  }

  static LongStream listDriverSeeds() {
    return listSeeds(Long.getLong("oracle.count", 400));
  }

  private static LongStream listSeeds(long count) {
    long firstSeed = Long.getLong("oracle.first", 0);
    return LongStream.range(firstSeed, firstSeed + count);
  }

  private static void checkSeed(long seed, ThrowingConsumer<OracleCase> check) {
    OracleCase oracleCase = OracleCase.generate(seed);
    try {
      check.accept(oracleCase);
    } catch (Throwable failure) {
      throw new AssertionError(
          "seed %d fails: %s%n%s".formatted(seed, failure, oracleCase.script()), failure);
    }
  }
}
