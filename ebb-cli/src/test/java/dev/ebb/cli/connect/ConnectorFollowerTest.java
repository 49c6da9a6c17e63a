package dev.ebb.cli.connect;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.ebb.admin.ConnectorRoutes;
import dev.ebb.admin.http.Json;
import dev.ebb.cli.MockHttpServers;
import dev.ebb.cli.client.AdminClient;
import dev.ebb.cluster.catalog.ConnectorDefinition;
import dev.ebb.coordinator.ConnectorStatus;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ConnectorFollowerTest {
  private static final int PREPARED_POLL_NUMBER = 3;

  private final AtomicInteger pollCount = new AtomicInteger();
  private final List<String> requestPaths = new CopyOnWriteArrayList<>();

  private volatile String preparedState;

  @ParameterizedTest
  @ValueSource(strings = {"retrying", "failed"})
  void detachesFromAConnectorWithAProblemOnceItIsPrepared(String state) throws Exception {
    preparedState = state;
    ConnectorDefinition definition = createDefinition(/* isDetached= */ true);
    HttpServer server = MockHttpServers.startServer(this::sendLease);
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (var client = new ConnectorClient(() -> new AdminClient(url, null))) {
      assertThat(new ConnectorFollower(client, definition, List.of()).runConnector()).isZero();
    } finally {
      server.stop(0);
    }
    assertThat(pollCount).hasValue(PREPARED_POLL_NUMBER);
    // The server notices a killed command only during an attachment.
    assertThat(requestPaths)
        .containsSequence(ConnectorRoutes.START_PATH, ConnectorRoutes.ATTACHMENT_PATH + "sink");
  }

  /** The server answers the start only while it holds a watch. */
  @Test
  void staysAttachedBetweenItsRequests() throws Exception {
    var isAttached = new CompletableFuture<Void>();
    preparedState = "stopped";
    HttpServer server =
        MockHttpServers.startServer(
            exchange -> {
              String path = exchange.getRequestURI().getPath();
              if (path.startsWith(ConnectorRoutes.WATCH_PATH)) {
                isAttached.complete(null);
              } else if (path.equals(ConnectorRoutes.START_PATH)) {
                isAttached.join();
              }
              sendLease(exchange);
            });
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (var client = new ConnectorClient(() -> new AdminClient(url, null))) {
      var follower =
          new ConnectorFollower(client, createDefinition(/* isDetached= */ false), List.of());

      assertThat(follower.runConnector()).isZero();
    } finally {
      server.stop(0);
    }
  }

  private static ConnectorDefinition createDefinition(boolean isDetached) {
    return new ConnectorDefinition(
        "sink",
        "http",
        "alerts",
        "pager",
        1,
        isDetached,
        null,
        new ConnectorDefinition.Options(false, false, null, List.of()),
        ConnectorDefinition.Settings.NONE);
  }

  /** Reports "stopped" after too many polls, so that the command ends in any case. */
  private void sendLease(HttpExchange exchange) throws IOException {
    try (exchange) {
      requestPaths.add(exchange.getRequestURI().getPath());
      if (exchange.getRequestURI().getPath().startsWith(ConnectorRoutes.ATTACHMENT_PATH)) {
        pollCount.incrementAndGet();
      }
      String activeState = pollCount.get() == PREPARED_POLL_NUMBER ? preparedState : "retrying";
      String state = pollCount.get() > PREPARED_POLL_NUMBER ? "stopped" : activeState;
      var status =
          new ConnectorStatus(
              "sink", "http", "alerts", "pager", state, true, 1, 0, 0, "status 404");
      var lease =
          new ConnectorStatus.Lease(
              "cluster",
              status,
              /* isReplaced= */ false,
              /* isPrepared= */ pollCount.get() == PREPARED_POLL_NUMBER);
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(Json.MAPPER.writeValueAsBytes(lease));
    }
  }
}
