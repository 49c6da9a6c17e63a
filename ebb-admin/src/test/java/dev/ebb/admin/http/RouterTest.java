package dev.ebb.admin.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.security.NodeCredentials;
import dev.ebb.cluster.security.Right;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RouterTest {
  private final HttpClient client = HttpClient.newHttpClient();

  @Test
  void servesAProbeWhileTheMaximumNumberOfRequestsIsBlocked() throws InterruptedException {
    var startedRequests = new Semaphore(0);
    var response = new CompletableFuture<Response>();
    Route.Handler blockingHandler =
        _ -> {
          startedRequests.release();
          return response.join();
        };
    var router = new Router(new AccessPolicy(NodeCredentials.NONE, List.of()));
    router.addRoutes(
        List.of(
            new Route("GET", "/health", Right.NONE, _ -> Response.createJson("ok")),
            new Route("GET", "/status", Right.MONITOR, blockingHandler)));
    HttpServer server = new HttpServer(new Address("127.0.0.1", 0), router, null);
    try {
      for (int count = 0; count < Router.MAX_AUTHORIZED_REQUESTS; count++) {
        fetchStatusCode(server, "/status");
        assertThat(startedRequests.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
      }

      assertThat(fetchStatusCode(server, "/status").join()).isEqualTo(503);
      assertThat(fetchStatusCode(server, "/health").join()).isEqualTo(200);
    } finally {
      response.complete(Response.createJson("ok"));
      client.shutdownNow();
      server.close();
    }
  }

  private CompletableFuture<Integer> fetchStatusCode(HttpServer server, String path) {
    var url = URI.create("http://127.0.0.1:" + server.getPort() + path);
    return client
        .sendAsync(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.discarding())
        .orTimeout(1, TimeUnit.MINUTES)
        .thenApply(HttpResponse::statusCode);
  }
}
