package dev.ebb.benchmarks.baselines;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.planner.ClusterSnapshot;
import dev.ebb.planner.Plan;
import dev.ebb.planner.Planner;
import dev.ebb.planner.ScalingPolicy;
import java.time.Duration;
import java.util.function.Supplier;

/** Delegates to the selected planner, and imposes the selection's count and flush interval. */
final class SelectablePlanner implements Planner {
  private final Supplier<Selection> selectionSource;
  private final Measurements measurements;
  private Selection selection;
  private Planner delegate;

  SelectablePlanner(Deployment deployment, Supplier<Selection> selectionSource) {
    this.selectionSource = selectionSource;
    measurements = new Measurements(deployment);
    selection = selectionSource.get();
    delegate = Planners.createPlanner(selection, measurements);
  }

  @Override
  public void observe(NodeId worker, long nowNanos, WorkerReport report) {
    measurements.addReport(worker, report);
    delegate.observe(worker, nowNanos, report);
  }

  @Override
  public Plan plan(long nowNanos, ClusterSnapshot snapshot, ScalingPolicy policy) {
    Selection next = selectionSource.get();
    if (!next.equals(selection) && !next.continuesFrom(selection)) {
      delegate = Planners.createPlanner(next, measurements);
    }
    selection = next;
    int count = selection.workerCount();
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
