package dev.ebb.coordinator;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.BilledUsage;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.coordinator.state.Membership;
import dev.ebb.coordinator.timeline.Sample;
import dev.ebb.planner.Explanation;
import dev.ebb.planner.Plan;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Adds up the reports and the allocations of one interval, for the history. */
final class Sampler {
  /** After a backlog, the planner's rate and costs still include it for about this long. */
  private static final long BACKLOG_MEMORY_NANOS = Duration.ofSeconds(30).toNanos();

  private final EventLoop loop;
  private final Membership membership;
  private final int minWorkers;
  private final Map<NodeId, Integer> coreCounts = new HashMap<>();
  private @Nullable Long inputRecords;
  private BilledUsage usage = BilledUsage.ZERO;
  private long startNanos;
  private long backlogEndNanos;

  Sampler(EventLoop loop, Membership membership, int minWorkers) {
    this.loop = loop;
    this.membership = membership;
    this.minWorkers = minWorkers;
    startNanos = loop.getNanoTime();
    backlogEndNanos = startNanos;
  }

  void addReport(NodeId worker, WorkerReport report, BilledUsage workerUsage) {
    coreCounts.put(worker, report.coreCount());
    inputRecords =
        Objects.requireNonNullElse(inputRecords, 0L)
            + report.tasks().stream().mapToLong(TaskReport::ingressRecords).sum();
    usage = usage.add(workerUsage);
  }

  Sample takeSample(Plan plan, double offeredRate, @Nullable Long delayMs, boolean hasBacklog) {
    long nowNanos = loop.getNanoTime();
    if (hasBacklog) {
      backlogEndNanos = nowNanos + BACKLOG_MEMORY_NANOS;
    }
    Set<NodeId> workers = membership.getAllocatedNodes();
    // A worker that is starting has not reported its cores yet.
    double coresPerWorker =
        workers.stream()
            .map(coreCounts::get)
            .filter(Objects::nonNull)
            .mapToInt(Integer::intValue)
            .average()
            .orElse(1);
    long coordinatorCount = countCoordinators(member -> !workers.contains(member.getNodeId()));
    int requiredCount = countRequiredWorkers(plan.explanation(), offeredRate, nowNanos);
    long unreleasableCount = countCoordinators(member -> workers.contains(member.getNodeId()));
    long neededCount =
        Math.clamp(Math.max(minWorkers, requiredCount), unreleasableCount, workers.size());
    var sample =
        new Sample(
            loop.getWallTimeMs(),
            Math.max(1, nowNanos - startNanos) / 1e9,
            inputRecords,
            coresPerWorker * workers.size() + coordinatorCount,
            computeNeededCores(neededCount, coresPerWorker),
            delayMs == null ? null : Math.clamp(delayMs, 0, Integer.MAX_VALUE),
            usage,
            Math.round(offeredRate * (nowNanos - startNanos) / 1e9));
    startNanos = nowNanos;
    inputRecords = null;
    usage = BilledUsage.ZERO;
    return sample;
  }

  /** A static cluster is sized for the offered rate, and not for the catch-up after a backlog. */
  private int countRequiredWorkers(
      @Nullable Explanation explanation, double offeredRate, long nowNanos) {
    if (explanation == null) {
      return 0;
    }
    boolean isCatchingUp =
        backlogEndNanos - nowNanos > 0 && explanation.plannedRate() > offeredRate;
    return isCatchingUp
        ? (int) (explanation.requiredWorkerCount() * offeredRate / explanation.plannedRate())
        : explanation.requiredWorkerCount();
  }

  /**
   * A static cluster would use the coordinators that are workers first, even if one is down now.
   */
  private double computeNeededCores(long workerCount, double coresPerWorker) {
    DoubleSummaryStatistics coordinatorCores =
        membership.getMembers().stream()
            .filter(member -> member.descriptor().isCoordinator() && member.descriptor().isWorker())
            .limit(workerCount)
            .mapToDouble(member -> coreCounts.getOrDefault(member.getNodeId(), 1))
            .summaryStatistics();
    return coordinatorCores.getSum()
        + coresPerWorker * (workerCount - coordinatorCores.getCount())
        + (countCoordinators(_ -> true) - coordinatorCores.getCount());
  }

  private long countCoordinators(Predicate<Member> isCounted) {
    return membership.getMembers().stream()
        .filter(member -> member.descriptor().isCoordinator())
        .filter(isCounted)
        .count();
  }
}
