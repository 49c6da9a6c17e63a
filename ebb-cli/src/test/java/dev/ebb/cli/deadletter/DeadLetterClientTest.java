package dev.ebb.cli.deadletter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpServer;
import dev.ebb.admin.topics.DeadLetter;
import dev.ebb.admin.topics.TopicRoutes;
import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.cli.MockHttpServers;
import dev.ebb.cli.client.AdminClient;
import dev.ebb.cli.client.RetryingClient;
import dev.ebb.gateway.Limits;
import dev.ebb.runtime.redrive.RedriveHeader;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeadLetterClientTest {
  @Test
  void replaysTheLargestDeadLetter() {
    assertThat(createDeadLetter(31 << 20).isReplayable()).isTrue();
  }

  @Test
  void sendsALargeRecordWithoutOthers() {
    var remaining = new ArrayDeque<DeadLetter>();
    List.of(10, 100_000, Limits.MAX_BATCH_BYTES - 1000, 10)
        .forEach(sizeBytes -> remaining.add(createDeadLetter(sizeBytes)));

    assertThat(DeadLetterClient.takeBatch(remaining)).hasSize(2);
    assertThat(DeadLetterClient.takeBatch(remaining)).hasSize(1);
    assertThat(DeadLetterClient.takeBatch(remaining)).hasSize(1);
    assertThat(remaining).isEmpty();
  }

  @Test
  void skipsOnlyThePartitionOfAStoppedTask() throws Exception {
    HttpServer server =
        MockHttpServers.startServer(
            exchange -> {
              try (exchange) {
                boolean isRefused = "partition=0".equals(exchange.getRequestURI().getQuery());
                exchange.sendResponseHeaders(
                    isRefused ? TopicRoutes.HTTP_TOO_MANY_REQUESTS : 200, 0);
                exchange
                    .getResponseBody()
                    .write("{\"tasks\":{\"stopped\":1}}".getBytes(StandardCharsets.UTF_8));
              }
            });
    var url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (var client = new RetryingClient(new AdminClient(url, null))) {
      var deadLetters = new DeadLetterClient(client);

      assertThat(deadLetters.replayDeadLetters(0, List.of(createDeadLetter(1)), null)).isZero();
      assertThat(deadLetters.replayDeadLetters(1, List.of(createDeadLetter(1)), null)).isOne();
      assertThatIOException()
          .isThrownBy(deadLetters::requireAllPartitions)
          .withMessageContaining("[0]");
    } finally {
      server.stop(0);
    }
  }

  private static DeadLetter createDeadLetter(int sizeBytes) {
    var header =
        new RedriveHeader(
            new RedriveHeader.Id(0, 0, 0, 0), "check", "in", null, null, 0, null, null);
    Message failed =
        new Message(null, Bytes.wrap(new byte[sizeBytes])).withHeader("stack", "x".repeat(2000));
    return new DeadLetter(0, 0, header.appendTo(failed));
  }
}
