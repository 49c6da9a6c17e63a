package dev.ebb.benchmarks.cluster;

import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The fields of {@code GET /status} that the benchmark uses. */
record ClusterStatus(
    boolean isReady,
    int workerCount,
    long migrationCount,
    double maxPauseMillis,
    List<Node> nodes) {
  /** One process of the cluster. */
  record Node(String id, long pid, boolean isWorker, boolean isLeader, int taskCount) {}

  static ClusterStatus parse(String json) {
    JsonNode status = JsonMapper.shared().readTree(json);
    JsonNode migrations = status.required("migrations");
    return new ClusterStatus(
        status.required("is_ready").asBoolean(),
        status.required("workers").asInt(),
        migrations.required("completed").asLong(),
        migrations.required("max_pause_ms").asDouble(),
        status.required("nodes").valueStream().map(ClusterStatus::parseNode).toList());
  }

  private static Node parseNode(JsonNode node) {
    return new Node(
        node.required("id").asString(),
        node.required("pid").asLong(),
        node.required("roles").valueStream().anyMatch(role -> role.asString().equals("worker")),
        node.required("is_leader").asBoolean(),
        node.required("tasks").asInt());
  }
}
