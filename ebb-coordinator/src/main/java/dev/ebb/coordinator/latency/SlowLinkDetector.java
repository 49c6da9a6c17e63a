package dev.ebb.coordinator.latency;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.WorkerReport;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Finds a worker whose network loses or delays packets. Its commits are far slower than those of
 * the others whichever replicas it tries, although it has CPU time to spare.
 */
public final class SlowLinkDetector {
  /** The rest must hold whole logs, and outvote the slow worker in the median. */
  private static final int MIN_WORKER_COUNT = 4;

  private static final int MIN_RATIO_TO_MEDIAN = 4;

  /** A writer leaves a slow replica well within this many checks. */
  private static final int MIN_SLOW_CHECK_COUNT = 4;

  /** On a busier worker, acknowledgements may wait for the CPU, which is the planner's concern. */
  private static final double MAX_BUSY_SHARE = 0.8;

  /** If the cause is elsewhere, evictions must not empty the cluster. */
  private static final int MIN_CHECKS_BETWEEN_VERDICTS = 60;

  /** A worker whose commits on {@code replicas} take {@code commitMs} on average. */
  public record Verdict(Incarnation worker, Set<NodeId> replicas, long commitMs) {}

  private final long maxCommitMs;
  private final Map<Incarnation, Integer> slowCheckCounts = new LinkedHashMap<>();
  private Map<Incarnation, WorkerReport> previousReports = Map.of();
  private int checksSinceVerdict = MIN_CHECKS_BETWEEN_VERDICTS;

  public SlowLinkDetector(Duration latencyLimit) {
    maxCommitMs = latencyLimit.toMillis() / 3;
  }

  /** Takes each worker's latest report. Call it once per report interval. */
  public Optional<Verdict> checkReports(Map<Incarnation, WorkerReport> reports) {
    long thresholdMs = computeThresholdMs(reports.values());
    slowCheckCounts.keySet().retainAll(reports.keySet());
    reports.forEach(
        (worker, report) -> {
          if (getCommitMs(report) <= thresholdMs || isBusy(report)) {
            slowCheckCounts.remove(worker);
          } else if (!report.equals(previousReports.get(worker))) {
            slowCheckCounts.merge(worker, 1, Integer::sum);
          }
        });
    previousReports = Map.copyOf(reports);
    if (++checksSinceVerdict < MIN_CHECKS_BETWEEN_VERDICTS) {
      return Optional.empty();
    }
    Optional<Verdict> verdict =
        reports.entrySet().stream()
            .filter(
                entry -> slowCheckCounts.getOrDefault(entry.getKey(), 0) >= MIN_SLOW_CHECK_COUNT)
            .max(
                Comparator.comparingLong(
                    entry ->
                        getCommitMs(entry.getValue())
                            + sumWaitsMs(entry.getKey().node(), reports.values())))
            .map(
                entry ->
                    new Verdict(
                        entry.getKey(),
                        entry.getValue().traces().commitMsByReplica().keySet(),
                        getCommitMs(entry.getValue())));
    verdict.ifPresent(_ -> checksSinceVerdict = 0);
    return verdict;
  }

  private long computeThresholdMs(Collection<WorkerReport> reports) {
    long[] commitsMs =
        reports.stream()
            .filter(report -> !report.traces().commitMsByReplica().isEmpty())
            .mapToLong(SlowLinkDetector::getCommitMs)
            .sorted()
            .toArray();
    return commitsMs.length < MIN_WORKER_COUNT
        ? Long.MAX_VALUE
        : Math.max(maxCommitMs, MIN_RATIO_TO_MEDIAN * commitsMs[(commitsMs.length - 1) / 2]);
  }

  private static long getCommitMs(WorkerReport report) {
    return report.traces().commitMsByReplica().values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns how long all writers wait for {@code replica}, which makes them seem slow too. */
  private static long sumWaitsMs(NodeId replica, Collection<WorkerReport> reports) {
    return reports.stream()
        .mapToLong(report -> report.traces().commitMsByReplica().getOrDefault(replica, 0L))
        .sum();
  }

  private static boolean isBusy(WorkerReport report) {
    return report.busyNanos()
        > MAX_BUSY_SHARE * report.coreCount() * (double) report.intervalNanos();
  }
}
