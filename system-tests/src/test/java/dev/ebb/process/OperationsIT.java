package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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

  private static final String SCRIPT_TEMPLATE =
      """
      <script type="module">
      async function waitFor(find) {
        while (!find()) await new Promise((resolve) => setTimeout(resolve, 20));
        return find();
      }
      %s
      </script>
      """;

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
            "Billed between zones",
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
    assertThat(history.at("/bill/cores").asDouble())
        .isEqualTo(0.058 * history.at("/cost/core_hours").asDouble());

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
    String page = renderWithResponses(Map.of("/overview", overview), "");
    assertThat(page.replaceAll(" title=\"[^\"]*\"", ""))
        .contains("<li>&lt;img src=x", "<span>&lt;img src=x", "<code>&lt;img src=x")
        .doesNotContain("<img src=\"x\"", "No current data");
  }

  @Test
  void cutsNoFigureAndWrapsNoKeyOnANarrowPage() throws Exception {
    String hotKey = HOT_KEY.replace(MARKUP, "1234567").replace("\"c\"", "\"telemetry\"");
    String overview =
        cluster
            .fetchText(1, "/overview")
            .replaceAll("\"hot_keys\":\\[[^]]*]", "\"hot_keys\":[" + hotKey + "]")
            .replaceAll("(\"(backlog_records|processed_rate)\":)[^,]*", "$114400000")
            .replaceAll("(\"state_bytes\":)[^,]*", "$1999000000000");
    String script =
        """
        document.body.style.width = "350px";
        const range = document.createRange();
        range.selectNodeContents(await waitFor(() => document.querySelector("#hot-keys code")));
        const cutLines = [...document.querySelectorAll(".chain p")].filter((line) => line.scrollWidth > line.clientWidth);
        document.title = `${range.getClientRects().length} lines, ${cutLines.length} cut`;
        """;

    assertThat(renderWithResponses(Map.of("/overview", overview), script))
        .contains("<title>1 lines, 0 cut</title>");
  }

  @Test
  void showsAWholeKeyTheAgeOfAReasonAndTheErrorsOfAnOutput() throws Exception {
    String key = "https://example.com/" + "a".repeat(300) + "/end";
    String overview =
        cluster
            .fetchText(1, "/overview")
            .replaceAll(
                "\"hot_keys\":\\[[^]]*]", "\"hot_keys\":[" + HOT_KEY.replace(MARKUP, key) + "]")
            .replaceAll("(\"reason_age_ms\":)\\d+", "$1120000");
    String errors = "[{\"topic\":\"rejected\",\"time_ms\":1,\"error\":\"" + MARKUP + "\"}]";
    String script =
        """
        const cell = await waitFor(() => document.querySelector("#hot-keys td.key"));
        document.body.dataset.isCut = cell.scrollWidth > cell.clientWidth;
        """;

    assertThat(renderWithResponses(Map.of("/overview", overview, "/output-errors", errors), script))
        .contains(key, "data-is-cut=\"false\"", "· 120 s ago")
        .containsPattern("rejected, [^<]*: &lt;img src=x");
  }

  @Test
  void removesAnEarlierProfileWhenAnotherIsRequested() throws Exception {
    String profile =
        """
        {"node":1,"pipeline_seconds":1,"engine_seconds":1,
         "methods":[{"method":"Earlier.run","self_seconds":1,"total_seconds":1}],
         "flame_graph":"<svg xmlns='http://www.w3.org/2000/svg'/>"}
        """;
    String script =
        """
        const form = document.getElementById("profile-form");
        await waitFor(() => form.querySelector("option"));
        form.requestSubmit();
        await waitFor(() => document.querySelector("#profile svg"));
        window.fetch = () => Promise.reject();
        form.requestSubmit();
        """;

    assertThat(renderWithResponses(Map.of("/profile", profile), script))
        .contains("No profile: ", "<div id=\"profile\"></div>");
  }

  @ParameterizedTest
  @ValueSource(strings = {"foo", "2026-02-30"})
  void namesAnInvalidDay(String day) throws Exception {
    assertThat(Browser.renderPage(directory, cluster.getUrl(1) + "#day=" + day))
        .contains("'" + day + "' is not a date")
        .doesNotContain("NaN");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offersAReplayOnlyForPendingDeadLetters(boolean isPending) throws Exception {
    String group = "\"stage\":\"parse\",\"error\":\"E\"";
    String overview =
        cluster
            .fetchText(1, "/overview")
            .replaceFirst("\"dead_letter_count\":0", "\"dead_letter_count\":75")
            .replace(
                "\"dead_letter_groups\":[",
                "\"dead_letter_groups\":[{"
                    + group
                    + ",\"count\":75,\"replay_command\":\"ebb x\"}");
    String example = isPending ? "{" + group + ",\"time_ms\":1,\"message\":\"m\"}" : "";
    String examples = "{\"at_end\":true,\"examples\":[" + example + "]}";

    String script =
        """
        await waitFor(() => {
          dispatchEvent(new Event("hashchange")); // Refreshes the page.
          return document.querySelector(".error-group")?.textContent.includes("looking") === false;
        });
        """;

    String page =
        renderWithResponses(
            Map.of("/overview", overview, "/dead-letter-examples", examples), script);

    assertThat(page.contains("ebb x --url")).isEqualTo(isPending);
    assertThat(page.contains("class=\"bad\">75<")).isEqualTo(isPending);
    assertThat(page.contains("none is pending")).isEqualTo(!isPending);
  }

  @Test
  void dividesTheHistoryAtTheReadersMidnight() throws Exception {
    List<Long> timesMs =
        listSampleTimesMs(
            await()
                .atMost(EbbProcesses.TIMEOUT)
                .until(() -> readHistory(1), history -> history.path("samples").size() > 4));
    Instant midnight = Instant.ofEpochMilli(timesMs.get(1)).truncatedTo(ChronoUnit.SECONDS);
    int utcSeconds = midnight.atZone(ZoneOffset.UTC).toLocalTime().toSecondOfDay();
    var zone = ZoneOffset.ofTotalSeconds((utcSeconds > 43_200 ? 86_400 : 0) - utcSeconds);
    LocalDate day = LocalDate.ofInstant(midnight, zone);

    assertThat(listSampleTimesMs(readDay(day.minusDays(1), zone))).containsExactly(timesMs.get(0));
    assertThat(listSampleTimesMs(readDay(day, zone))).startsWith(timesMs.get(1), timesMs.get(2));
  }

  private static JsonNode readDay(LocalDate day, ZoneOffset zone) throws Exception {
    return JsonMapper.shared()
        .readTree(
            cluster.runCommand(
                "env",
                "TZ=" + ZoneId.ofOffset("GMT", zone),
                "bin/ebb",
                "history",
                "--json",
                "--day=" + day,
                "--url=" + cluster.getUrl(1)));
  }

  private static List<Long> listSampleTimesMs(JsonNode history) {
    return history
        .path("samples")
        .valueStream()
        .map(each -> each.path("time_ms").asLong())
        .toList();
  }

  /** Renders the dashboard with {@code responsesByPath} as its data, and runs {@code script}. */
  private static String renderWithResponses(Map<String, String> responsesByPath, String script)
      throws Exception {
    HttpServer proxy = startProxy(responsesByPath, SCRIPT_TEMPLATE.formatted(script));
    try {
      return Browser.renderPage(directory, "http://127.0.0.1:" + proxy.getAddress().getPort());
    } finally {
      proxy.stop(0);
    }
  }

  private static HttpServer startProxy(Map<String, String> responsesByPath, String scriptElement)
      throws IOException {
    HttpServer proxy = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    proxy.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String path = exchange.getRequestURI().getPath();
            String body =
                responsesByPath.containsKey(path)
                    ? responsesByPath.get(path)
                    : cluster
                        .fetchText(1, exchange.getRequestURI().toString())
                        .replace("\"description\":\"", "\"description\":\"" + MARKUP)
                        .replace("</body>", scriptElement + "</body>");
            String type =
                path.endsWith(".js")
                    ? "text/javascript"
                    : path.endsWith(".css") ? "text/css" : "text/html";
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
