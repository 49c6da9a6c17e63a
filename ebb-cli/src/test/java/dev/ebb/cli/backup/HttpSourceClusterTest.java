package dev.ebb.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.ebb.cli.MockHttpServers;
import dev.ebb.cli.client.AdminClient;
import java.net.URI;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class HttpSourceClusterTest {
  @Test
  void retriesTheDescriptionOnlyWhileTheClusterIsUnavailable() throws Exception {
    var requestCount = new AtomicInteger();
    HttpHandler handler =
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(requestCount.incrementAndGet() > 2 ? 403 : 503, 0);
            exchange.getResponseBody().write(new byte[] {'{', '}'});
          }
        };
    HttpServer server = MockHttpServers.startServer(handler);
    var url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());

    try (var client = new AdminClient(url, null)) {
      assertThatThrownBy(new HttpSourceCluster(client)::describeCluster)
          .hasMessage("HTTP status 403");
      assertThat(requestCount).hasValue(3);
    } finally {
      server.stop(0);
    }
  }
}
