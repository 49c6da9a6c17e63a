package dev.ebb.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.ebb.admin.http.Json;
import dev.ebb.cli.MockHttpServers;
import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.coordinator.CoordinatorStatus;
import dev.ebb.coordinator.diagnosis.Diagnosis;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import picocli.CommandLine;

@Timeout(60)
class ElectionRetryTest {
  private record Response(int statusCode, Object body) {}

  private static final Response ACCEPTED = new Response(200, Map.of());
  private static final Response NO_LEADER = new Response(503, Map.of("error", "no leader"));
  private static final Response REFUSED = new Response(400, Map.of("error", "refused"));

  private static final Response LOST = new Response(0, Map.of());

  private final Queue<Response> responses = new ConcurrentLinkedQueue<>();
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    HttpHandler handler =
        exchange -> {
          try (exchange) {
            Response response = Objects.requireNonNullElse(responses.poll(), NO_LEADER);
            if (response.equals(LOST)) {
              return;
            }
            exchange.sendResponseHeaders(response.statusCode, 0);
            exchange.getResponseBody().write(Json.MAPPER.writeValueAsBytes(response.body));
          }
        };
    server = MockHttpServers.startServer(handler);
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void retriesADrainAndItsStatusRequests() throws Exception {
    responses.addAll(
        List.of(NO_LEADER, ACCEPTED, createStatus("draining"), NO_LEADER, createStatus("drained")));
    assertThat(runCommand(new DrainCommand(), "2")).isZero();
    assertThat(responses).isEmpty();
  }

  @Test
  void acceptsACancellationThatTheEarlierLeaderCommitted() throws Exception {
    responses.addAll(List.of(NO_LEADER, REFUSED, createStatus("active")));
    assertThat(runCommand(new DrainCommand(), "2", "--cancel")).isZero();

    responses.addAll(List.of(NO_LEADER, REFUSED, createStatus("active")));
    assertThatThrownBy(() -> runCommand(new DrainCommand(), "9", "--cancel")).hasMessage("refused");
  }

  @Test
  void retriesADrainWhoseFirstResponseIsLost() throws Exception {
    responses.addAll(List.of(LOST, LOST, LOST, ACCEPTED, createStatus("drained")));
    assertThat(runCommand(new DrainCommand(), "2")).isZero();
  }

  @Test
  void retriesAScale() throws Exception {
    responses.addAll(List.of(LOST, NO_LEADER, ACCEPTED));
    assertThat(runCommand(new ScaleCommand(), "2")).isZero();
  }

  @Test
  void acceptsASkipWhoseFirstAttemptHasTakenEffect() throws Exception {
    var stopped = new Response(200, Map.of("waits", List.of("task-0-11 is stopped")));
    responses.addAll(List.of(stopped, LOST, REFUSED, ACCEPTED));
    assertThat(runCommand(new SkipCommand(), "task-0-11")).isZero();

    responses.addAll(List.of(stopped, LOST, REFUSED, ACCEPTED));
    assertThatThrownBy(() -> runCommand(new SkipCommand(), "task-0-1")).hasMessage("refused");
  }

  @Test
  void reportsARefusalWithoutARetry() {
    responses.add(REFUSED);
    assertThatThrownBy(() -> runCommand(new DrainCommand(), "2", "--cancel")).hasMessage("refused");
  }

  @Test
  void stopsRetryingAtTheTimeout() {
    responses.add(ACCEPTED);
    assertThatThrownBy(() -> runCommand(new DrainCommand(), "2", "--timeout=PT1S"))
        .hasMessage("no leader");
  }

  @Test
  void retriesTheFirstRequestOfADeploy() {
    responses.addAll(List.of(NO_LEADER, REFUSED));
    assertThatThrownBy(() -> runCommand(new DeployCommand(), "--pipeline=demo"))
        .hasMessage("refused");
  }

  @Test
  void printsTheCoordinatorsAfterAReplacementThatCausesAnElection() {
    var before = new Response(200, List.of(new CoordinatorStatus(1, "old:7000", "leader")));
    var after = new Response(200, List.of(new CoordinatorStatus(4, "new:7000", "leader")));
    responses.addAll(List.of(before, ACCEPTED, before, ACCEPTED, NO_LEADER, after));
    var output = new ByteArrayOutputStream();
    PrintStream standardOutput = System.out;
    System.setOut(new PrintStream(output, true, StandardCharsets.UTF_8));
    try {
      String url = "--url=http://127.0.0.1:" + server.getAddress().getPort();
      assertThat(new CommandLine(new CoordinatorsCommand()).execute("replace", "1", "4", url))
          .isZero();
    } finally {
      System.setOut(standardOutput);
    }

    assertThat(output.toString(StandardCharsets.UTF_8))
        .matches("NODE +STATE +ADDRESS\\R4 +leader +new:7000\\R");
  }

  private int runCommand(Callable<Integer> command, String... options) throws Exception {
    var arguments = new ArrayList<>(List.of(options));
    arguments.add("--url=http://127.0.0.1:" + server.getAddress().getPort());
    return CommandLine.populateCommand(command, arguments.toArray(String[]::new)).call();
  }

  private static Response createStatus(String nodeState) {
    var node = new ClusterStatus.Node(2, 0, 0L, List.of("worker"), nodeState, 0, "", "", false, 0);
    return new Response(
        200,
        new ClusterStatus(
            0,
            true,
            true,
            new ClusterStatus.Pipeline("demo", 1, "", false, 0, null),
            new ClusterStatus.FeatureLevels(4, Map.of()),
            3,
            0,
            null,
            new ClusterStatus.Migrations(0, 0, 0),
            List.of(node),
            0,
            null,
            List.of(),
            0,
            0,
            0,
            0,
            new ClusterStatus.Tasks(0, 0, 0, 0, 0, 0, 0),
            List.of(),
            List.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            Diagnosis.EMPTY,
            List.of(),
            null));
  }
}
