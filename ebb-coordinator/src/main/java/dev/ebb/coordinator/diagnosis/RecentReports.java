package dev.ebb.coordinator.diagnosis;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import java.util.ArrayDeque;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** One worker's reports of the last seconds. Under overload, a single one shows only a burst. */
final class RecentReports {
  private static final int MAX_REPORT_COUNT = 5;

  private final ArrayDeque<WorkerReport> reports = new ArrayDeque<>();
  private long arrivalTimeMs;

  void addReport(WorkerReport report, long nowMs) {
    reports.add(report);
    if (reports.size() > MAX_REPORT_COUNT) {
      reports.removeFirst();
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
    long intervalNanos = reports.stream().mapToLong(WorkerReport::intervalNanos).sum();
    return reports.stream().mapToLong(count).sum() * 1e9 / Math.max(1, intervalNanos);
  }

  double computeTaskRate(Predicate<TaskId> isCounted, ToLongFunction<TaskReport> count) {
    return computeRate(
        report ->
            report.tasks().stream()
                .filter(task -> isCounted.test(task.task()))
                .mapToLong(count)
                .sum());
  }
}
