package dev.ebb.admin.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.ebb.cluster.Address;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StreamedResponseTest {
  @Test
  void endsWhenTheClientStopsReading() throws IOException {
    var end = new CompletableFuture<Boolean>();
    Response response =
        Response.createStreamedJson(
            Collections.nCopies(100_000, "x".repeat(1000)), () -> end.complete(true));
    HttpServer server =
        HttpServers.startServer(new Address("127.0.0.1", 0), response::sendTo, null);
    try (var client = new Socket(server.getAddress().getAddress(), server.getAddress().getPort())) {
      client
          .getOutputStream()
          .write("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(StandardCharsets.US_ASCII));

      assertThat(end).succeedsWithin(Duration.ofSeconds(40));
    } finally {
      server.stop(0);
    }
  }
}
