package dev.ebb.benchmarks.baselines;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.planner.ClusterSnapshot;
import dev.ebb.planner.Plan;
import dev.ebb.planner.Planner;
import dev.ebb.planner.ScalingPolicy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Writes a {@link Recording} of everything that another planner sees. */
final class RecordingPlanner implements Planner {
  private final Planner delegate;
  private final Deployment deployment;
  private final Path file;
  private final List<Recording.Report> reports = new ArrayList<>();

  RecordingPlanner(Planner delegate, Deployment deployment, Path file) {
    this.delegate = delegate;
    this.deployment = deployment;
    this.file = file;
  }

  @Override
  public void observe(NodeId worker, long nowNanos, WorkerReport report) {
    reports.add(new Recording.Report(worker, nowNanos, report));
    delegate.observe(worker, nowNanos, report);
  }

  @Override
  public Plan plan(long nowNanos, ClusterSnapshot snapshot, ScalingPolicy policy) {
    Plan plan = delegate.plan(nowNanos, snapshot, policy);
    try {
      Recording.appendRound(
          file,
          new Recording.Round(
              nowNanos,
              deployment.chains(),
              reports,
              snapshot.workers(),
              snapshot.startingWorkerCount(),
              Recording.toAssignments(snapshot.placement()),
              Recording.toAssignments(snapshot.migrations()),
              Recording.toAssignments(snapshot.standbys()),
              policy,
              plan.workerCount()));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot append to the recording " + file, e);
    }
    reports.clear();
    return plan;
  }
}
