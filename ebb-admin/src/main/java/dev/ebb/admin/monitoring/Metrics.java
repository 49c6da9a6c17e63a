package dev.ebb.admin.monitoring;

import dev.ebb.api.LateRecordException;
import dev.ebb.cluster.control.Counters;
import dev.ebb.coordinator.ClusterOverview;
import dev.ebb.coordinator.ClusterOverview.Chain;
import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.coordinator.ConnectorStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** The exported metrics. All are computed at the time of a scrape. */
final class Metrics {
  private Metrics() {}

  static void addProcess(PrometheusText text, boolean isReady) {
    text.add("ready", "Whether /ready succeeds.", isReady ? 1 : 0);
    addUsage(text, "process", ProcessUsage.measure());
  }

  /** {@code prefix} starts the names, and says which process they describe. */
  static void addUsage(PrometheusText text, String prefix, ProcessUsage usage) {
    text.add(prefix + "_cpu_seconds_total", "The user and system time.", usage.cpuMs() / 1e3);
    text.add(prefix + "_heap_bytes", "The Java heap in use.", (double) usage.heapBytes());
    text.add(
        prefix + "_gc_seconds_total",
        "The time of garbage collections.",
        usage.collectionMs() / 1e3);
  }

  static void addCluster(PrometheusText text, ClusterOverview overview) {
    addTraffic(text, overview);
    addPeerTraffic(text, overview.status().traffic());
    addWorkers(text, overview.status());
    addTasks(text, overview.status());
    addChains(text, overview.chains());
    // Prometheus would take a partial sum for a counter's reset, and its end for an increase.
    if (overview.status().tasks().hasCompleteTotals()) {
      addTotals(text, overview);
    }
    addSources(text, overview.status().sources());
    addConnectors(text, overview.status().connectors());
    addOutputs(text, overview.status().outputs());
    addStages(text, overview);
    DiagnosisMetrics.addDiagnosis(text, overview.status());
  }

  private static void addSources(PrometheusText text, List<ClusterStatus.Source> sources) {
    Function<ClusterStatus.Source, Map<String, String>> labels =
        source -> Map.of("topic", source.topic(), "source", source.name());
    text.add(
        "source_up",
        "Whether a source's connector reports.",
        sources,
        labels,
        source -> source.stoppedPartitions().isEmpty() ? 1 : 0);
    text.add(
        "source_lag_records",
        "The records that a source has yet to copy.",
        sources,
        labels,
        ClusterStatus.Source::lagRecords);
    text.add(
        "source_lag_seconds",
        "The time since a source was last fully copied, or NaN if it never was.",
        sources,
        labels,
        source -> source.lagMs() == null ? Double.NaN : source.lagMs() / 1e3);
  }

  private static void addConnectors(PrometheusText text, List<ConnectorStatus> connectors) {
    Function<ConnectorStatus, Map<String, String>> labels =
        connector -> Map.of("connector", connector.name(), "topic", connector.topic());
    text.add(
        "connector_up",
        "Whether a connector runs, and has no error.",
        connectors,
        labels,
        connector -> connector.state().equals("running") ? 1 : 0);
    text.add(
        "connector_failed",
        "Whether a connector waits for an operator.",
        connectors,
        labels,
        connector -> connector.hasFailed() ? 1 : 0);
    text.add(
        "connector_lag_records",
        "The records that a connector has yet to copy, or NaN if it does not run.",
        connectors,
        labels,
        connector -> connector.hasLag() ? connector.lagRecords() : Double.NaN);
    text.add(
        "connector_records_total",
        "The records that a connector has copied.",
        connectors,
        labels,
        ConnectorStatus::copiedRecords);
    text.add(
        "connector_skipped_records_total",
        "The records that a connector has skipped for --allow-loss or --skip.",
        connectors,
        labels,
        ConnectorStatus::skippedRecords);
  }

  private static void addOutputs(PrometheusText text, Map<String, ClusterStatus.Output> outputs) {
    Function<Map.Entry<String, ClusterStatus.Output>, Map<String, String>> labels =
        output -> Map.of("topic", output.getKey());
    text.add(
        "output_records_per_second",
        "The rate of a topic.",
        outputs.entrySet(),
        labels,
        output -> output.getValue().rate());
  }

  private static void addStages(PrometheusText text, ClusterOverview overview) {
    text.add(
        "watermark_seconds",
        "A stage's earliest watermark, since 1970.",
        overview.status().watermarksMs().entrySet(),
        entry -> Map.of("stage", entry.getKey()),
        entry -> entry.getValue() / 1e3);
    Predicate<Counters.Count> isLate =
        count -> count.name().equals(LateRecordException.COUNTER_NAME);
    text.add(
        "late_records_total",
        "The records that missed their window.",
        overview.counters().stream().filter(isLate).toList(),
        count -> Map.of("stage", count.stage()),
        Counters.Count::value);
    text.add(
        "pipeline_counter_total",
        "The pipeline's own counters.",
        overview.counters().stream().filter(isLate.negate()).toList(),
        count -> Map.of("stage", count.stage(), "name", count.name()),
        Counters.Count::value);
  }

  private static void addTraffic(PrometheusText text, ClusterOverview overview) {
    ClusterStatus status = overview.status();
    text.add("input_records_total", "The records admitted.", (double) overview.inputRecords());
    text.add(
        "throttled_batches_total",
        "The producer batches delayed or refused.",
        (double) status.throttledBatches());
    text.add(
        "discarded_records_total",
        "The records with acks=0 that could not be stored.",
        (double) status.discardedRecords());
    Integer latencyP99Ms = status.latencyP99Ms();
    text.add(
        "latency_p99_seconds",
        "The p99 latency of the latest second's outputs, or NaN without outputs.",
        latencyP99Ms == null ? Double.NaN : latencyP99Ms / 1e3);
    text.add("latency_limit_seconds", "The limit on p99 latency.", overview.latencyLimitMs() / 1e3);
  }

  private static void addPeerTraffic(
      PrometheusText text, Map<String, ClusterStatus.Traffic> traffic) {
    Function<Map.Entry<String, ClusterStatus.Traffic>, Map<String, String>> labels =
        entry -> Map.of("protocol", entry.getKey());
    text.add(
        "network_bytes_total",
        "The bytes between the workers and other nodes.",
        traffic.entrySet(),
        labels,
        entry -> entry.getValue().bytes());
    text.add(
        "cross_zone_bytes_total",
        "The bytes between the workers and the nodes of other zones.",
        traffic.entrySet(),
        labels,
        entry -> entry.getValue().crossZoneBytes());
  }

  private static void addWorkers(PrometheusText text, ClusterStatus status) {
    text.add("workers", "The allocated workers.", status.workers());
    text.add(
        "worker_seconds_total",
        "The allocated workers, integrated over time.",
        status.workerSeconds());
    if (status.plan() != null) {
      text.add("planned_workers", "The workers that the plan needs.", status.plan().workerCount());
    }
    var stateCounts = new TreeMap<String, Integer>();
    var loads = new TreeMap<String, Double>();
    var taskCounts = new TreeMap<String, Integer>();
    for (ClusterStatus.Node node : status.nodes()) {
      stateCounts.merge(node.state(), 1, Integer::sum);
      loads.put(Integer.toString(node.id()), node.load());
      taskCounts.put(Integer.toString(node.id()), node.tasks());
    }
    text.add("nodes", "The nodes in each state.", "state", stateCounts);
    text.add("node_load_ratio", "The busy fraction of a worker's loop.", "node", loads);
    text.add("node_tasks", "The tasks that a node owns.", "node", taskCounts);
  }

  private static void addTasks(PrometheusText text, ClusterStatus status) {
    ClusterStatus.Tasks tasks = status.tasks();
    Map<String, Integer> phaseCounts =
        Map.of(
            "unassigned", tasks.unassigned(),
            "recovering", tasks.recovering(),
            "running", tasks.running(),
            "migrating", tasks.migrating(),
            "stopped", tasks.stopped());
    text.add("tasks", "The tasks in each phase.", "phase", new TreeMap<>(phaseCounts));
    text.add("tasks_with_standby", "The tasks whose standby is ready.", tasks.withStandby());
    text.add("waits", "The entries of 'waits' in the status.", status.waits().size());
    ClusterStatus.Migrations migrations = status.migrations();
    text.add("migrations_total", "The completed migrations.", (double) migrations.completed());
    text.add("migrations_in_progress", "The migrations in progress.", migrations.inProgress());
    text.add(
        "migration_max_pause_seconds",
        "The longest pause of any migration.",
        migrations.maxPauseMs() / 1e3);
  }

  private static void addChains(PrometheusText text, List<Chain> chains) {
    addChainMetric(
        text, chains, "chain_records_per_second", "The inputs processed.", Chain::processedRate);
    addChainMetric(
        text,
        chains,
        "chain_execution_cores",
        "The time that the stages run.",
        Chain::executionLoad);
    addChainMetric(
        text,
        chains,
        "chain_backlog_records",
        "The durable, unprocessed inputs.",
        Chain::backlogRecords);
    addChainMetric(
        text,
        chains,
        "chain_backpressured_tasks",
        "The tasks whose outbox is full.",
        Chain::backpressuredTasks);
  }

  private static void addTotals(PrometheusText text, ClusterOverview overview) {
    List<Chain> chains = overview.chains();
    text.add(
        "output_records_total",
        "The records written to a topic.",
        overview.status().outputs().entrySet(),
        output -> Map.of("topic", output.getKey()),
        output -> output.getValue().records());
    addChainMetric(
        text, chains, "chain_state_bytes", "The size of the state files.", Chain::stateBytes);
    addChainMetric(
        text, chains, "dead_letters_total", "The dead letters written.", Chain::deadLetterCount);
  }

  /** A chain's label is its first stage's name, which is unique in a pipeline. */
  private static void addChainMetric(
      PrometheusText text,
      List<Chain> chains,
      String name,
      String help,
      Function<Chain, Number> getter) {
    var values = new LinkedHashMap<String, Number>();
    chains.forEach(chain -> values.put(chain.stageNames().getFirst(), getter.apply(chain)));
    text.add(name, help, "chain", values);
  }
}
