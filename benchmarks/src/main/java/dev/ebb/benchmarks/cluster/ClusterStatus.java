package dev.ebb.benchmarks.cluster;

import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The fields of {@code GET /status} that the benchmark uses. */
public record ClusterStatus(
    boolean isReady,
    int workerCount,
    long migrationCount,
    int migrationsInProgress,
    double maxPauseMillis,
    String planReason,
    List<Node> nodes,
    List<LateWindow> lateWindows) {
  /** The cluster's diagnosis of ten seconds with late outputs. */
  public record LateWindow(long endTimeMillis, String diagnosis) {}

  /** One process of the cluster. */
  public record Node(
      String id, long pid, boolean isWorker, boolean isLeader, int taskCount, double load) {}

  static ClusterStatus parse(String json) {
    JsonNode status = JsonMapper.shared().readTree(json);
    JsonNode migrations = status.required("migrations");
    return new ClusterStatus(
        status.required("is_ready").asBoolean(),
        status.required("workers").asInt(),
        migrations.required("completed").asLong(),
        migrations.required("in_progress").asInt(),
        migrations.required("max_pause_ms").asDouble(),
        status.path("plan").path("reason").asString(""),
        status.required("nodes").valueStream().map(ClusterStatus::parseNode).toList(),
        status.path("late_windows").valueStream().map(ClusterStatus::parseLateWindow).toList());
  }

  /** Returns one line with the workers' number and loads, the migrations and the plan's reason. */
  public String describeWorkers() {
    DoubleSummaryStatistics loads =
        nodes.stream()
            .filter(node -> node.taskCount() > 0)
            .mapToDouble(Node::load)
            .summaryStatistics();
    return String.format(
        Locale.ROOT,
        "workers %2d   load %.2f to %.2f, mean %.2f   migrations %d   %s",
        workerCount,
        loads.getMin(),
        loads.getMax(),
        loads.getAverage(),
        migrationCount,
        planReason);
  }

  private static LateWindow parseLateWindow(JsonNode window) {
    return new LateWindow(
        window.required("end_time_ms").asLong(),
        "p99 %s ms: %s on node-%s, cause %s; waits in ms %s; stalls in ms %s"
            .formatted(
                window.required("latency_p99_ms"),
                window.required("longest_wait").asString(),
                window.required("node"),
                window.required("cause").asString(),
                window.required("waits_ms"),
                window.required("stalls_ms")));
  }

  private static Node parseNode(JsonNode node) {
    return new Node(
        node.required("id").asString(),
        node.required("pid").asLong(),
        node.required("roles").valueStream().anyMatch(role -> role.asString().equals("worker")),
        node.required("is_leader").asBoolean(),
        node.required("tasks").asInt(),
        node.required("load").asDouble());
  }
}
