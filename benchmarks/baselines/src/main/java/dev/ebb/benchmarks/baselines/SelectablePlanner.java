package dev.ebb.benchmarks.baselines;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.planner.ClusterSnapshot;
import dev.ebb.planner.Plan;
import dev.ebb.planner.Planner;
import dev.ebb.planner.ScalingPolicy;
import dev.ebb.planner.WorkerSlot;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** Delegates to the selected planner, and imposes the selection's count and flush interval. */
final class SelectablePlanner implements Planner {
  private final Supplier<Selection> selectionSource;
  private final Measurements measurements;
  private final WorkerRanking ranking = new WorkerRanking();
  private Selection selection;
  private Planner delegate;

  SelectablePlanner(Deployment deployment, Supplier<Selection> selectionSource) {
    this.selectionSource = selectionSource;
    measurements = new Measurements(deployment);
    selection = selectionSource.get();
    delegate = Planners.createPlanner(selection, measurements, ranking);
  }

  @Override
  public void observe(NodeId worker, long nowNanos, WorkerReport report) {
    if (report.intervalNanos() > 0) {
      measurements.addReport(worker, report);
      delegate.observe(worker, nowNanos, report);
    }
  }

  @Override
  public Plan plan(long nowNanos, ClusterSnapshot snapshot, ScalingPolicy policy) {
    Selection next = selectionSource.get();
    if (!next.equals(selection) && !next.continuesFrom(selection)) {
      delegate = Planners.createPlanner(next, measurements, ranking);
    }
    selection = next;
    int count = selection.workerCount();
    List<NodeId> active =
        snapshot.workers().stream()
            .filter(slot -> !slot.isDraining())
            .map(WorkerSlot::node)
            .toList();
    if (selection.planner().equals(Planners.EVEN)
        && count == policy.maxWorkers()
        && active.size() == count) {
      ranking.updateSpeeds(active, measurements);
    } else if (delegate instanceof BaselinePlanner
        && ranking.awaitsFastest(count, active, nowNanos)) {
      // A plan cannot name the workers to add, only those to release.
      return new Plan(
          policy.maxWorkers(),
          snapshot.placement(),
          List.of(),
          BaselinePlanner.FLUSH_INTERVAL,
          "waiting for the fastest workers",
          null);
    }
    Plan plan =
        delegate.plan(
            nowNanos,
            snapshot,
            count == 0
                ? policy
                : new ScalingPolicy(
                    count, count, policy.latencyLimit(), policy.provisioningDelay()));
    return new Plan(
        plan.workerCount(),
        plan.placement(),
        plan.workersToRelease(),
        selection.flushMs() == 0 ? plan.flushInterval() : Duration.ofMillis(selection.flushMs()),
        "selection " + selection.id() + ": " + plan.reason(),
        plan.explanation());
  }
}
