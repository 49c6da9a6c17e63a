package dev.ebb.coordinator.latency;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.NodeDescriptor;
import dev.ebb.coordinator.state.Membership;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds a worker whose network loses or delays packets. Its commits are far slower than those of
 * the others whichever replicas it tries, although it has CPU time to spare. A slow disk and stolen
 * CPU time have that effect too, so echoes must confirm it.
 */
public final class SlowLinkDetector implements AutoCloseable {
  /** The rest must hold whole logs, and outvote the slow worker in the median. */
  private static final int MIN_WORKER_COUNT = 4;

  private static final int MIN_RATIO_TO_MEDIAN = 4;

  /** A writer leaves a slow replica well within this many checks. */
  private static final int MIN_SLOW_CHECK_COUNT = 4;

  /** On a busier worker, acknowledgements may wait for the CPU, which is the planner's concern. */
  private static final double MAX_BUSY_SHARE = 0.8;

  /** If the cause is elsewhere, evictions must not empty the cluster. */
  private static final int MIN_CHECKS_BETWEEN_VERDICTS = 60;

  private static final int MAX_PROBED_WORKERS = 4;

  /** A worker whose commits on {@code replicas} take {@code commitMs} on average. */
  public record Verdict(Incarnation worker, Set<NodeId> replicas, long commitMs) {}

  private final EventLoop loop;
  private final Network network;
  private final Membership membership;
  private final long maxCommitMs;
  private final Map<Incarnation, LinkQuality> links = new LinkedHashMap<>();
  private final Map<Incarnation, Integer> slowCheckCounts = new LinkedHashMap<>();
  private Map<Incarnation, WorkerReport> previousReports = Map.of();
  private int checksSinceVerdict = MIN_CHECKS_BETWEEN_VERDICTS;

  public SlowLinkDetector(
      EventLoop loop, Network network, Membership membership, Duration latencyLimit) {
    this.loop = loop;
    this.network = network;
    this.membership = membership;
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
    List<Incarnation> suspects =
        slowCheckCounts.keySet().stream()
            .sorted(
                Comparator.comparingLong((Incarnation worker) -> computeImpactMs(worker, reports))
                    .reversed())
            .limit(MAX_PROBED_WORKERS)
            .toList();
    stopProbes(worker -> !suspects.contains(worker));
    for (Incarnation worker : suspects) {
      WorkerReport report = Objects.requireNonNull(reports.get(worker));
      Set<NodeId> replicas = report.traces().commitMsByReplica().keySet();
      LinkQuality link = links.get(worker);
      if (link == null) {
        findProbeTarget(worker.node(), replicas)
            .ifPresent(target -> links.put(worker, new LinkQuality(loop, network, target)));
      } else if (link.isDegraded()
          && slowCheckCounts.getOrDefault(worker, 0) >= MIN_SLOW_CHECK_COUNT) {
        checksSinceVerdict = 0;
        close();
        return Optional.of(new Verdict(worker, replicas, getCommitMs(report)));
      }
    }
    return Optional.empty();
  }

  @Override
  public void close() {
    stopProbes(_ -> true);
  }

  private void stopProbes(Predicate<Incarnation> isCleared) {
    for (Incarnation worker : links.keySet().stream().filter(isCleared).toList()) {
      Objects.requireNonNull(links.remove(worker)).cancel();
    }
  }

  /** The path from the leader to its own worker uses no network. */
  private Optional<Address> findProbeTarget(NodeId worker, Set<NodeId> replicas) {
    return Stream.concat(Stream.of(worker), replicas.stream())
        .flatMap(node -> Stream.ofNullable(membership.getMember(node)))
        .map(Member::descriptor)
        .filter(node -> !node.getMainAddress().equals(network.getAddress()))
        .map(NodeDescriptor::address)
        .findFirst();
  }

  private static long computeImpactMs(Incarnation worker, Map<Incarnation, WorkerReport> reports) {
    return getCommitMs(Objects.requireNonNull(reports.get(worker)))
        + sumWaitsMs(worker.node(), reports.values());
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
