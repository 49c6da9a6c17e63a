package dev.ebb.coordinator.diagnosis;

import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;

/** One worker's reports of the last seconds. Under overload, a single one shows only a burst. */
final class RecentReports {
  private static final int MAX_REPORT_COUNT = 5;

  record ChainTotals(long ingressRecords, long processedRecords, long executionNanos) {
    ChainTotals add(ChainTotals other) {
      return new ChainTotals(
          ingressRecords + other.ingressRecords,
          processedRecords + other.processedRecords,
          executionNanos + other.executionNanos);
    }
  }

  private final ArrayDeque<Map<Integer, ChainTotals>> chainTotals = new ArrayDeque<>();
  private final ArrayDeque<WorkerReport> reports = new ArrayDeque<>();
  private long arrivalTimeMs;

  void addReport(WorkerReport report, long nowMs) {
    reports.add(report);
    chainTotals.add(sumByChain(report));
    if (reports.size() > MAX_REPORT_COUNT) {
      reports.removeFirst();
      chainTotals.removeFirst();
    }
    arrivalTimeMs = nowMs;
  }

  WorkerReport getLatest() {
    return reports.getLast();
  }

  long getArrivalTimeMs() {
    return arrivalTimeMs;
  }

  /** Returns the mean of {@code count} per second. */
  double computeRate(ToLongFunction<WorkerReport> count) {
    return toRate(reports.stream().mapToLong(count).sum());
  }

  /**
   * Returns the mean of {@code count} per second, over the chains that {@code isCounted} accepts.
   */
  double computeChainRate(IntPredicate isCounted, ToLongFunction<ChainTotals> count) {
    long total = 0;
    for (Map<Integer, ChainTotals> totalsByChain : chainTotals) {
      for (Map.Entry<Integer, ChainTotals> entry : totalsByChain.entrySet()) {
        total += isCounted.test(entry.getKey()) ? count.applyAsLong(entry.getValue()) : 0;
      }
    }
    return toRate(total);
  }

  private double toRate(long count) {
    return count * 1e9 / Math.max(1, reports.stream().mapToLong(WorkerReport::intervalNanos).sum());
  }

  /** Sums the tasks once, since every status would otherwise pass them several times per chain. */
  private static Map<Integer, ChainTotals> sumByChain(WorkerReport report) {
    var totalsByChain = new HashMap<Integer, ChainTotals>();
    for (TaskReport task : report.tasks()) {
      totalsByChain.merge(
          task.task().chain(),
          new ChainTotals(
              task.ingressRecords(), task.countUnforwardedRecords(), task.executionNanos()),
          ChainTotals::add);
    }
    return totalsByChain;
  }
}
