package dev.ebb.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.ebb.cli.MockHttpServers;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RetryingClientTest {
  @Test
  void retriesARequestBeforeTheClusterHasEverAnswered() throws Exception {
    var requestCount = new AtomicInteger();
    HttpHandler handler =
        exchange -> {
          try (exchange) {
            if (requestCount.incrementAndGet() > 2) {
              exchange.sendResponseHeaders(200, 0);
              exchange.getResponseBody().write('7');
            }
          }
        };
    HttpServer server = MockHttpServers.startServer(handler);
    var url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());

    try (var client = new RetryingClient(new AdminClient(url, null))) {
      assertThat(client.postJson("/producers", Map.of()).asInt()).isEqualTo(7);
    } finally {
      server.stop(0);
    }
  }
}
