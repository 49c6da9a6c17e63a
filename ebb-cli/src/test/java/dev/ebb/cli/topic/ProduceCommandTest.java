package dev.ebb.cli.topic;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.ebb.cli.MockHttpServers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class ProduceCommandTest {
  /** The first status answers the request for a producer. */
  @ParameterizedTest
  @CsvSource({"200 404, nothing was stored", "200 503 404, later ones may be stored"})
  void claimsThatNothingWasStoredOnlyIfNoAttemptCanHave(
      String statuses, String expectedMessage, @TempDir Path directory) throws Exception {
    Iterator<Integer> remaining = Stream.of(statuses.split(" ")).map(Integer::valueOf).iterator();
    HttpHandler handler =
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(remaining.next(), 0);
            exchange
                .getResponseBody()
                .write("{\"producer\":\"1\"}".getBytes(StandardCharsets.UTF_8));
          }
        };
    HttpServer server = MockHttpServers.startServer(handler);
    Path file = Files.writeString(directory.resolve("lines"), "1\n2\n");
    ProduceCommand command =
        CommandLine.populateCommand(
            new ProduceCommand(),
            "input",
            file.toString(),
            "--url=http://127.0.0.1:" + server.getAddress().getPort());

    try {
      assertThatThrownBy(command::call).hasMessageContaining(expectedMessage);
    } finally {
      server.stop(0);
    }
  }
}
