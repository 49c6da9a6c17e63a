package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Does what an operator does, with a release archive outside the checkout. */
@EnabledIfEnvironmentVariable(named = "EBB_CHROMIUM", matches = ".+")
class OperationsIT {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";

  private static final String HOT_KEY =
      "{\"chain\":\"c\",\"key\":\""
          + MARKUP
          + "\",\"rate\":1,\"cores\":1,\"record_share\":1,\"time_share\":1}";

  @TempDir private static Path directory;
  private static ReleasedCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new ReleasedCluster(directory);
    cluster.install();
    cluster.runCommand(
        "bin/ebb", "bench", "fences", "--seed=7", "--trucks=1000", "--output=fences.geojson");
    for (int id = 1; id <= 3; id++) {
      cluster.startCoordinator(id, "node-" + id);
    }
    cluster.waitForText(1, "/status", "\"is_ready\":true");
  }

  /** The planner is otherwise free to add a fourth worker at any time. */
  @BeforeEach
  void settleOnThreeWorkers() throws Exception {
    cluster.runCommand("bin/ebb", "scale", "3", "--url=" + cluster.getUrl(1));
    SettledCluster.waitUntilSettled(
        () -> JsonMapper.shared().readTree(cluster.fetchText(findLeader(), "/status")), 3);
    cluster.waitForText(1, "/overview", "pipeline_name");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void keepsResultsExactThroughADrainAndTheReplacementOfTheLeader() throws Exception {
    Path outputFile = directory.resolve("benchmark.txt");
    Process benchmark =
        cluster.startCommand(
            outputFile,
            "bin/ebb",
            "bench",
            "run",
            "--bootstrap=" + cluster.getBootstrapAddress(),
            "--seed=7",
            "--trucks=1000",
            "--rate=1000",
            "--warm-up=2s",
            "--duration=35s");
    String url = "--url=" + cluster.getUrl(1);
    waitForLeaderMetric("ebb_network_bytes_total\\{protocol=\"handoff\"} [1-9]");
    waitForLeaderMetric("ebb_cross_zone_bytes_total\\{protocol=\"log-append\"} [1-9]");
    assertThat(cluster.runCommand("bin/ebb", "status", url)).contains("of them between zones");

    assertThat(cluster.runCommand("bin/ebb", "drain", "2", url)).contains("node-2 is drained");
    assertThat(cluster.fetchText(2, "/ready")).isEqualTo("the node is draining\n");
    assertThat(cluster.fetchText(2, "/health")).isEqualTo("alive\n");
    waitForLeaderMetric("ebb_node_tasks\\{node=\"[4-9]\"}");
    cluster.runCommand("bin/ebb", "drain", "2", "--cancel", url);

    int leader = findLeader();
    cluster.stopCoordinator(leader);
    assertThat(directory.resolve("node-" + leader + ".log"))
        .content()
        .contains("nothing depends on this node")
        .doesNotContain("Stopping without");
    cluster.startCoordinator(leader, "empty");
    cluster.waitForText(leader, "/ready", "ready\n");
    waitForLeaderMetric("ebb_workers 3.0");

    assertThat(ReleasedCluster.awaitOutput(benchmark, outputFile)).contains("verdict: CORRECT");
  }

  @Test
  void keepsTheHistoryWhenTheLeaderIsKilled() throws Exception {
    int leader = findLeader();
    int follower = leader % 3 + 1;
    long firstTimeMs =
        await()
            .atMost(EbbProcesses.TIMEOUT)
            .until(() -> readHistory(follower).path("samples"), samples -> samples.size() > 4)
            .path(0)
            .path("time_ms")
            .asLong();

    cluster.killCoordinator(leader);
    cluster.waitForText(follower, "/overview", "\"state\":\"failure\"");

    String failure = "node-" + leader + " was fenced: ";
    String url = cluster.getUrl(follower).toString();
    assertThat(Browser.renderPage(directory, url))
        .contains(
            failure,
            "marker failure",
            "marker election",
            "of static provisioning",
            "class=\"point\"");
    assertThat(Browser.renderPage(directory, url + "#day=2020-01-01"))
        .contains("no data")
        .doesNotContain("of static provisioning", "NaN");
    assertThat(cluster.runCommand("bin/ebb", "history", "--url=" + url))
        .contains(failure, "following node-" + leader, "of static provisioning");
    JsonNode history = readHistory(follower);
    assertThat(history.at("/samples/0/time_ms").asLong()).isEqualTo(firstTimeMs);
    assertThat(history.at("/cost/usage/cross_zone_bytes").asLong()).isPositive();
    assertThat(history.at("/cost/usage/object_writes").asLong()).isPositive();

    cluster.startCoordinator(leader, "after-kill");
    cluster.waitForText(leader, "/ready", "ready\n");
  }

  @Test
  void profilesTheWorkerProcessOfACoordinator() throws Exception {
    assertThat(
            cluster.runCommand(
                "bin/ebb", "profile", "--node=1", "--duration=1s", "--url=" + cluster.getUrl(2)))
        .contains("node-1, 1 s: ", "wrote the flame graph");
  }

  @Test
  void explainsThePlanByStageNames() throws Exception {
    String url = "--url=" + cluster.getUrl(1);
    cluster.runCommand("bin/ebb", "scale", "auto", url);
    cluster.waitForText(findLeader(), "/status", "at the target load of");

    assertThat(cluster.runCommand("bin/ebb", "plan", url))
        .containsPattern("ns per record in \\S*parse\\+\\S*enrich")
        .doesNotContainPattern("chain \\d");
  }

  @Test
  void rendersTheDashboard() throws Exception {
    assertThat(Browser.renderPage(directory, cluster.getUrl(1).toString()))
        .contains("<title>fleet · Ebb</title>", "node-3", "class=\"chain\"", "class=\"task ")
        .doesNotContain("No current data", "NaN", "undefined");
  }

  @Test
  void keepsNamesAsTextInTheDashboard() throws Exception {
    String overview =
        cluster
            .fetchText(1, "/overview")
            .replaceAll("(\"(pipeline_name|reason|name)\":\"|\"stage_names\":\\[\")", "$1" + MARKUP)
            .replaceAll("\"waits\":\\[[^]]*]", "\"waits\":[\"" + MARKUP + "\"]")
            .replaceAll("\"hot_keys\":\\[[^]]*]", "\"hot_keys\":[" + HOT_KEY + "]");
    HttpServer proxy = startProxy(overview);
    try {
      String page =
          Browser.renderPage(directory, "http://127.0.0.1:" + proxy.getAddress().getPort());
      assertThat(page.replaceAll(" title=\"[^\"]*\"", ""))
          .contains("<li>&lt;img src=x", "<span>&lt;img src=x", "<code>&lt;img src=x")
          .doesNotContain("<img src=\"x\"", "No current data");
    } finally {
      proxy.stop(0);
    }
  }

  /** Serves the cluster's dashboard, with {@code overview} as its data. */
  private static HttpServer startProxy(String overview) throws IOException {
    HttpServer proxy = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    proxy.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String path = exchange.getRequestURI().getPath();
            String body =
                path.equals("/overview")
                    ? overview
                    : cluster
                        .fetchText(1, exchange.getRequestURI().toString())
                        .replace("\"description\":\"", "\"description\":\"" + MARKUP);
            String type = path.endsWith(".js") ? "text/javascript" : "text/html";
            exchange.getResponseHeaders().set("Content-Type", type);
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
          }
        });
    proxy.start();
    return proxy;
  }

  private static JsonNode readHistory(int id) {
    long nowMs = System.currentTimeMillis();
    return JsonMapper.shared()
        .readTree(
            cluster.fetchText(id, "/history?start_ms=" + (nowMs - 3_600_000) + "&end_ms=" + nowMs));
  }

  private static void waitForLeaderMetric(String pattern) {
    await()
        .atMost(EbbProcesses.TIMEOUT)
        .untilAsserted(
            () -> assertThat(cluster.fetchText(findLeader(), "/metrics")).containsPattern(pattern));
  }

  private static int findLeader() throws InterruptedException {
    cluster.waitForText(1, "/status", "leader_id");
    return JsonMapper.shared().readTree(cluster.fetchText(1, "/status")).path("leader_id").asInt();
  }
}
