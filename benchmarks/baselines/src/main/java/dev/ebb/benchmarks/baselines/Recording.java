package dev.ebb.benchmarks.baselines;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.planner.ClusterSnapshot;
import dev.ebb.planner.RateHistory;
import dev.ebb.planner.ScalingPolicy;
import dev.ebb.planner.WorkerSlot;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/** The inputs of a planner in a file: one {@link Round} per line, as JSON, compressed with gzip. */
final class Recording {
  /** Fields are matched by name, so a recording outlives changes of the reports. */
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .addModule(new SimpleModule().addKeyDeserializer(NodeId.class, new NodeKeyParser()))
          .build();

  private static final class NodeKeyParser extends KeyDeserializer {
    @Override
    public NodeId deserializeKey(String key, DeserializationContext context) {
      return new NodeId(Integer.parseInt(key.substring("node-".length())));
    }
  }

  record Report(NodeId worker, long timeNanos, WorkerReport report) {}

  record Assignment(TaskId task, NodeId node) {}

  /**
   * One call of {@link Planner#plan}, the reports since the previous one, and the planned count.
   */
  record Round(
      long timeNanos,
      List<Deployment.ChainDescriptor> chains,
      List<Report> reports,
      List<WorkerSlot> workers,
      int startingWorkerCount,
      List<Assignment> placement,
      List<Assignment> migrations,
      @Nullable List<Assignment> standbys,
      ScalingPolicy policy,
      int workerCount) {
    ClusterSnapshot toSnapshot() {
      return new ClusterSnapshot(
          workers,
          startingWorkerCount,
          toMap(placement),
          toMap(migrations),
          standbys == null ? Map.of() : toMap(standbys),
          RateHistory.EMPTY,
          Map.of());
    }
  }

  private Recording() {}

  static void appendRound(Path file, Round round) throws IOException {
    try (var output =
        new GZIPOutputStream(
            Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND),
            1 << 16)) {
      output.write(MAPPER.writeValueAsBytes(round));
      output.write('\n');
    }
  }

  static void readRounds(Path file, Consumer<Round> consumer) throws IOException {
    try (var reader =
        new BufferedReader(
            new InputStreamReader(
                new GZIPInputStream(Files.newInputStream(file)), StandardCharsets.UTF_8))) {
      reader.lines().forEach(line -> consumer.accept(MAPPER.readValue(line, Round.class)));
    }
  }

  static List<Assignment> toAssignments(Map<TaskId, NodeId> nodes) {
    return nodes.entrySet().stream()
        .map(entry -> new Assignment(entry.getKey(), entry.getValue()))
        .toList();
  }

  private static Map<TaskId, NodeId> toMap(List<Assignment> assignments) {
    return assignments.stream().collect(Collectors.toMap(Assignment::task, Assignment::node));
  }
}
