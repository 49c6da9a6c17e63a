package dev.ebb.coordinator;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.planner.Planner;
import dev.ebb.planner.control.PlannerFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * Calls a {@link Planner} off the leader's loop, one call at a time, so that a plan for a large
 * cluster delays no heartbeat.
 */
final class PlannerRunner {
  private record Arrival(NodeId worker, long timeNanos, WorkerReport report) {}

  private final EventLoop loop;
  private final Deployment deployment;
  private final Planner planner;
  private final List<Arrival> arrivals = new ArrayList<>();
  private CompletableFuture<?> lastCall = CompletableFuture.completedFuture(null);

  PlannerRunner(EventLoop loop, Deployment deployment, PlannerFactory factory) {
    this.loop = loop;
    this.deployment = deployment;
    planner = factory.createPlanner(deployment);
  }

  /**
   * Keeps {@code report} for the next call.
   *
   * @throws IllegalArgumentException if the report does not match the deployment
   */
  void addReport(NodeId worker, WorkerReport report) {
    report.tasks().forEach(task -> checkTask(worker, task));
    if (listMeasurements(report).anyMatch(value -> value < 0)) {
      throw new IllegalArgumentException("The report of " + worker + " has a negative measurement");
    }
    arrivals.add(new Arrival(worker, loop.getNanoTime(), report));
  }

  /** Passes the reports so far to the planner, and then applies {@code function} to it. */
  <T> CompletableFuture<T> callPlanner(Function<Planner, T> function) {
    List<Arrival> batch = List.copyOf(arrivals);
    arrivals.clear();
    CompletableFuture<T> call =
        lastCall.thenCompose(
            _ ->
                loop.offload(
                    () -> {
                      batch.forEach(
                          each -> planner.observe(each.worker(), each.timeNanos(), each.report()));
                      return function.apply(planner);
                    }));
    lastCall = call;
    return call;
  }

  private void checkTask(NodeId worker, TaskReport report) {
    TaskId task = report.task();
    if (!deployment.layout().hasTask(task)
        || report.sentRecords().size() > deployment.chains().size()) {
      throw new IllegalArgumentException(
          "The report of %s from %s does not match the chains of pipeline %s"
              .formatted(task, worker, deployment.pipelineName()));
    }
  }

  private static LongStream listMeasurements(WorkerReport report) {
    return LongStream.concat(
        LongStream.of(
            report.intervalNanos(),
            report.coreCount(),
            report.busyNanos(),
            report.cpuTime().loopNanos(),
            report.cpuTime().servingNanos()),
        report.tasks().stream()
            .flatMapToLong(
                task ->
                    LongStream.of(
                        task.executionNanos(), task.processedRecords(), task.ingressRecords())));
  }
}
