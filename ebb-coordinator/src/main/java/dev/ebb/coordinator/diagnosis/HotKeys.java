package dev.ebb.coordinator.diagnosis;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.trace.TaskDiagnostics;
import dev.ebb.coordinator.diagnosis.Diagnosis.HotKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Selects one chain's hot keys from those of its tasks. */
final class HotKeys {
  private static final int MAX_KEY_COUNT = 5;

  /** A key limits the rate if it has this share of its worker's execution, and this many cores. */
  private static final double MIN_LIMITING_SHARE = 0.8;

  private static final double MIN_LIMITING_CORES = 0.4;

  private record Candidate(
      NodeId node, TaskId task, TaskDiagnostics.KeyLoad load, boolean limitsRate) {}

  private final List<Candidate> candidates = new ArrayList<>();
  private double chainRate;
  private double chainCores;

  HotKeys(Map<NodeId, RecentReports> reportsByNode, int chain, long latencyLimitMs) {
    IntPredicate isInChain = other -> other == chain;
    for (Map.Entry<NodeId, RecentReports> entry : reportsByNode.entrySet()) {
      RecentReports reports = entry.getValue();
      chainRate += reports.computeChainRate(isInChain, RecentReports.ChainTotals::processedRecords);
      chainCores +=
          reports.computeChainRate(isInChain, RecentReports.ChainTotals::executionNanos) / 1e9;
      for (TaskDiagnostics task : reports.getLatest().traces().tasks()) {
        if (task.task().chain() == chain) {
          boolean isLate = task.isThrottling() || task.oldestInputAgeMs() > latencyLimitMs;
          for (TaskDiagnostics.KeyLoad key : task.hotKeys()) {
            candidates.add(
                new Candidate(
                    entry.getKey(), task.task(), key, isLate && occupiesCore(key, reports)));
          }
        }
      }
    }
    // The keys' windows are not those of the reports, and their rates include timers.
    chainRate =
        Math.max(chainRate, candidates.stream().mapToDouble(each -> each.load.rate()).sum());
    chainCores =
        Math.max(chainCores, candidates.stream().mapToDouble(each -> each.load.cores()).sum());
  }

  /** Returns the highest by time, and then the other highest by records. */
  List<HotKey> listKeys(String chainName, boolean includesKeys) {
    return Stream.concat(
            selectHighest(TaskDiagnostics.KeyLoad::cores),
            selectHighest(TaskDiagnostics.KeyLoad::rate))
        .distinct()
        .map(
            each ->
                new HotKey(
                    chainName,
                    each.task.toString(),
                    each.node.value(),
                    includesKeys ? each.load.key() : null,
                    each.load.rate(),
                    each.load.cores(),
                    chainRate == 0 ? 0 : each.load.rate() / chainRate,
                    chainCores == 0 ? 0 : each.load.cores() / chainCores,
                    each.limitsRate))
        .toList();
  }

  private Stream<Candidate> selectHighest(ToDoubleFunction<TaskDiagnostics.KeyLoad> measure) {
    return candidates.stream()
        .sorted(
            Comparator.comparingDouble((Candidate each) -> measure.applyAsDouble(each.load))
                .reversed())
        .limit(MAX_KEY_COUNT);
  }

  private static boolean occupiesCore(TaskDiagnostics.KeyLoad key, RecentReports worker) {
    return key.cores() >= MIN_LIMITING_CORES
        && key.cores()
            >= MIN_LIMITING_SHARE
                * Math.min(
                    1,
                    worker.computeChainRate(_ -> true, RecentReports.ChainTotals::executionNanos)
                        / 1e9);
  }
}
