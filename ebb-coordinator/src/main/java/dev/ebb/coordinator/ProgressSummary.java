package dev.ebb.coordinator;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.TaskProgress;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.metadata.Deployment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Combines the tasks' {@link TaskProgress}, and finds what holds windows back. */
final class ProgressSummary {
  /** A connector reports twice a second. The timeout affects the status only. */
  private static final long SOURCE_TIMEOUT_MS = 5000;

  private record SourceName(String topic, String name) {}

  private final Map<SourceName, List<TaskProgress.Source>> sources = new LinkedHashMap<>();
  private final Map<String, List<TaskProgress.StageWatermark>> watermarksByStage = new TreeMap<>();
  private final PartitionWaits partitionWaits = new PartitionWaits();
  private final Map<String, String> readerKindsByTopic = new HashMap<>();
  private final Map<String, ClusterStatus.Output> outputs = new TreeMap<>();

  void addTask(TaskReport report, double intervalSeconds, Deployment deployment) {
    TaskId task = report.task();
    TaskProgress progress = report.progress();
    for (TaskProgress.Output output : progress.outputs()) {
      outputs.merge(
          output.topic(),
          new ClusterStatus.Output(output.totalRecords(), output.newRecords() / intervalSeconds),
          ClusterStatus.Output::add);
    }
    List<String> stageNames = deployment.chains().get(task.chain()).stageNames();
    if (stageNames.isEmpty()) {
      return; // A deploy has removed the chain.
    }
    String firstStageName = stageNames.getFirst();
    for (TaskProgress.Source source : progress.sources()) {
      sources
          .computeIfAbsent(new SourceName(firstStageName, source.name()), _ -> new ArrayList<>())
          .add(source);
    }
    for (TaskProgress.StageWatermark watermark : progress.watermarks()) {
      watermarksByStage.computeIfAbsent(watermark.stage(), _ -> new ArrayList<>()).add(watermark);
      TaskProgress.Tracker tracker = watermark.tracker();
      if (watermark.stage().equals(firstStageName)) {
        readerKindsByTopic.putIfAbsent(firstStageName, "joins");
      }
      if (tracker != null) {
        readerKindsByTopic.put(firstStageName, "windows");
        partitionWaits.addPartition(
            new PartitionWaits.Partition(
                firstStageName,
                task.shard(),
                deployment.chains().get(task.chain()).shardCount(),
                watermark.timeMs(),
                watermark.isAwaited(),
                tracker));
      }
    }
  }

  Map<String, ClusterStatus.Output> getOutputs() {
    return outputs;
  }

  List<ClusterStatus.Source> listSources() {
    return sources.entrySet().stream()
        .map(entry -> summarizeSource(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Returns each stage's earliest awaited watermark, or else its latest one, once it has any. */
  Map<String, Long> getWatermarksMs() {
    var timesMs = new TreeMap<String, Long>();
    watermarksByStage.forEach(
        (stage, watermarks) -> {
          long latestMs =
              watermarks.stream().mapToLong(TaskProgress.StageWatermark::timeMs).max().orElse(0);
          timesMs.put(
              stage,
              watermarks.stream()
                  .filter(TaskProgress.StageWatermark::isAwaited)
                  .mapToLong(TaskProgress.StageWatermark::timeMs)
                  .min()
                  .orElse(latestMs));
        });
    timesMs.values().removeIf(timeMs -> timeMs == 0);
    return timesMs;
  }

  List<String> describeWaits(List<ConnectorStatus> connectors) {
    var waits = new ArrayList<String>();
    for (ClusterStatus.Source source : listSources()) {
      if (readerKindsByTopic.containsKey(source.topic()) && !source.state().equals("current")) {
        waits.add(
            "%s wait for source '%s' of topic '%s', which is %s"
                .formatted(
                    readerKindsByTopic.get(source.topic()),
                    source.name(),
                    source.topic(),
                    describeDelay(source, connectors)));
      }
    }
    waits.addAll(partitionWaits.describeWaits());
    return waits;
  }

  private static String describeDelay(
      ClusterStatus.Source source, List<ConnectorStatus> connectors) {
    if (source.stoppedPartitions().isEmpty()) {
      return source.lagRecords() + " records behind";
    }
    return source
        .findActiveConnector(connectors)
        .map(
            connector ->
                "stopped while connector '%s' is %s".formatted(connector.name(), connector.state()))
        .orElse(
            "stopped; restart its connector, or run 'ebb sources retire %s %s'"
                .formatted(source.topic(), source.name()));
  }

  private static ClusterStatus.Source summarizeSource(
      SourceName source, List<TaskProgress.Source> partitions) {
    List<TaskProgress.Source> stopped =
        partitions.stream().filter(each -> each.silenceMs() > SOURCE_TIMEOUT_MS).toList();
    List<Long> lagsMs =
        partitions.stream().map(TaskProgress.Source::lagMs).filter(Objects::nonNull).toList();
    Long lagMs = lagsMs.size() < partitions.size() ? null : Collections.max(lagsMs);
    String runningState = lagMs == null || lagMs > SOURCE_TIMEOUT_MS ? "behind" : "current";
    return new ClusterStatus.Source(
        source.topic,
        source.name,
        stopped.isEmpty() ? runningState : "stopped",
        partitions.size(),
        partitions.stream().mapToLong(TaskProgress.Source::lagRecords).sum(),
        lagMs,
        stopped);
  }
}
