package dev.ebb.admin.topics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.admin.http.AccessPolicy;
import dev.ebb.admin.http.HttpServer;
import dev.ebb.admin.http.Response;
import dev.ebb.admin.http.Route;
import dev.ebb.admin.http.Router;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.CoordinatorList;
import dev.ebb.cluster.security.NodeCredentials;
import dev.ebb.cluster.security.Right;
import dev.ebb.gateway.rpc.TopicClient;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.forwarding.ForwardedProducers;
import dev.ebb.worker.forwarding.Forwarder;
import dev.ebb.worker.forwarding.ForwarderMonitor;
import dev.ebb.worker.forwarding.ForwarderServer;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A partition's owner must learn of each refusal after which its producer repeats the request. */
class IngressRefusalTest {
  private static final long PRODUCER_ID = 7;
  private static final String WRITE_PATH =
      "/topics/in?sequence=0&producer=" + ProducerToken.formatToken(PRODUCER_ID, "cluster");

  private final Simulation simulation = new Simulation(1);
  private final HttpClient client = HttpClient.newHttpClient();
  private final Semaphore startedRequests = new Semaphore(0);
  private final CompletableFuture<Response> blockedResponse = new CompletableFuture<>();
  private HttpServer server;
  private ForwardedProducers producers;

  @BeforeEach
  void startNodes() {
    Machine node = simulation.addMachine("forwarder");
    var forwarderServer =
        new ForwarderServer(node.getLoop(), node.getNetwork(), Forwarder.Kind.HTTP, () -> false);
    var coordinators = new CoordinatorList(Map.of(new NodeId(1), node.getNetwork().getAddress()));
    var router = new Router(new AccessPolicy(NodeCredentials.NONE, List.of()));
    router.addRoutes(
        TopicRoutes.createRoutes(
            new TopicClient(node.getLoop(), node.getNetwork(), coordinators),
            forwarderServer,
            _ -> Response.createJson("ok")));
    Route.Handler blockingHandler =
        _ -> {
          startedRequests.release();
          return blockedResponse.join();
        };
    router.addRoutes(List.of(new Route("POST", "/blocked", Right.MONITOR, blockingHandler)));
    server = new HttpServer(new Address("127.0.0.1", 0), router, null);

    Machine owner = simulation.addMachine("owner");
    producers = new ForwardedProducers(new ForwarderMonitor(owner.getLoop(), owner.getNetwork()));
    for (int count = 0; count < 2; count++) {
      producers.recordBatch(PRODUCER_ID, PRODUCER_ID, forwarderServer.getForwarder());
      simulation.runFor(Duration.ofMillis(100));
    }
  }

  @AfterEach
  void stopServer() {
    blockedResponse.complete(Response.createJson("ok"));
    client.shutdownNow();
    server.close();
  }

  @Test
  void reportsAWriteThatGetsNoPermit() throws InterruptedException {
    for (int count = 0; count < Router.MAX_AUTHORIZED_REQUESTS; count++) {
      sendRequest("/blocked");
      assertThat(startedRequests.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
    }

    assertThat(sendRequest(WRITE_PATH).join()).isEqualTo(503);
    assertThat(pollRefusedIds()).containsExactly(PRODUCER_ID);
  }

  @Test
  void reportsNoInvalidWrite() {
    assertThat(sendRequest(WRITE_PATH).join()).isEqualTo(415);
    assertThat(pollRefusedIds()).isEmpty();
  }

  private List<Long> pollRefusedIds() {
    simulation.runFor(Duration.ofMillis(300));
    var ids = new ArrayList<Long>();
    producers.reportStalls(
        (id, _, isRefused) -> {
          if (isRefused) {
            ids.add(id);
          }
        });
    return ids;
  }

  private CompletableFuture<Integer> sendRequest(String path) {
    var url = URI.create("http://127.0.0.1:" + server.getPort() + path);
    return client
        .sendAsync(
            HttpRequest.newBuilder(url).POST(HttpRequest.BodyPublishers.noBody()).build(),
            HttpResponse.BodyHandlers.discarding())
        .orTimeout(1, TimeUnit.MINUTES)
        .thenApply(HttpResponse::statusCode);
  }
}
