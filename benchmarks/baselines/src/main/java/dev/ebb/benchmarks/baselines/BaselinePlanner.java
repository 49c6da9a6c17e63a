package dev.ebb.benchmarks.baselines;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.planner.ClusterSnapshot;
import dev.ebb.planner.Plan;
import dev.ebb.planner.Planner;
import dev.ebb.planner.ScalingPolicy;
import dev.ebb.planner.WorkerSlot;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * The control loop of all baselines. It applies a count rule at intervals, keeps the workers that
 * it prefers, and places the tasks again only when the workers change.
 */
final class BaselinePlanner implements Planner {
  /** The time without migrations that a decision needs, so that it sees the last one's effect. */
  private static final long DECISION_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  static final Duration FLUSH_INTERVAL = Duration.ofMillis(100);

  private final CountRule countRule;
  private final PlacementStrategy strategy;
  private final Comparator<NodeId> preference;
  private long intervalStartNanos;
  private int count;
  private int previousProposal = Integer.MAX_VALUE;
  private List<NodeId> workers = List.of();
  private Map<TaskId, NodeId> placement = Map.of();

  BaselinePlanner(CountRule countRule, PlacementStrategy strategy, Comparator<NodeId> preference) {
    this.preference = preference;
    this.countRule = countRule;
    this.strategy = strategy;
  }

  @Override
  public void observe(NodeId worker, long nowNanos, WorkerReport report) {
    countRule.observe(worker, report);
  }

  @Override
  public Plan plan(long nowNanos, ClusterSnapshot snapshot, ScalingPolicy policy) {
    List<WorkerSlot> active =
        snapshot.workers().stream()
            .filter(slot -> !slot.isDraining())
            .sorted(
                Comparator.comparing(WorkerSlot::isReleasable)
                    .thenComparing(WorkerSlot::node, preference))
            .toList();
    List<NodeId> nodes = active.stream().map(WorkerSlot::node).toList();
    if (count == 0) {
      count = nodes.size();
      intervalStartNanos = nowNanos;
    } else if (!snapshot.migrations().isEmpty() || snapshot.startingWorkerCount() > 0) {
      intervalStartNanos = nowNanos;
    } else if (nowNanos - intervalStartNanos >= DECISION_INTERVAL_NANOS && !workers.isEmpty()) {
      intervalStartNanos = nowNanos;
      updateCount(countRule.computeCount(workers, policy.maxWorkers()));
    }
    int permanentCount = (int) active.stream().filter(slot -> !slot.isReleasable()).count();
    count = Math.max(permanentCount, Math.clamp(count, policy.minWorkers(), policy.maxWorkers()));

    List<NodeId> kept = nodes.stream().limit(count).sorted().toList();
    if (!kept.equals(workers)) {
      workers = kept;
      placement = kept.isEmpty() ? Map.of() : strategy.placeTasks(kept, snapshot.placement());
    }
    List<NodeId> released = nodes.subList(kept.size(), nodes.size());
    return new Plan(count, placement, released, FLUSH_INTERVAL, count + " workers", null);
  }

  /** Scales out at once, and scales in only as far as two proposals in a row allow. */
  private void updateCount(int proposal) {
    count = Math.max(proposal, Math.min(count, previousProposal));
    previousProposal = proposal;
  }
}
