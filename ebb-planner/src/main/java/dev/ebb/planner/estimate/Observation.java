package dev.ebb.planner.estimate;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.CpuTime;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;

/**
 * A report, with the quantities that the planner derives from it.
 *
 * @param hasRecoveringTask computed once, since the statistics of every task need it
 */
public record Observation(
    NodeId node, long arrivalNanos, WorkerReport report, boolean hasRecoveringTask) {
  public Observation(NodeId node, long arrivalNanos, WorkerReport report) {
    this(
        node,
        arrivalNanos,
        report,
        report.tasks().stream().anyMatch(task -> task.phase() == TaskReport.Phase.RECOVERING));
  }

  double getSeconds() {
    return Numerics.toSeconds(report.intervalNanos());
  }

  int getCoreCount() {
    return Math.max(1, report.coreCount());
  }

  /**
   * Returns the load without compilation. A worker whose work waits is busy, whatever its CPU time.
   */
  double getLoad() {
    CpuTime cpuTime = report.cpuTime();
    long loopNanos =
        Math.max(report.busyNanos(), report.saturatedNanos()) - cpuTime.compilerNanos();
    return Math.min(1, toLoad(Math.max(cpuTime.servingNanos(), loopNanos)));
  }

  double getCompilerLoad() {
    return toLoad(report.cpuTime().compilerNanos());
  }

  /** Returns whether runnable work waited for the CPU most of the time. */
  boolean isSaturated() {
    return 2 * toLoad(report.saturatedNanos()) > 1;
  }

  /** Returns whether the worker is saturated, and processes records while others are queued. */
  boolean isBacklogged() {
    return isSaturated()
        && report.tasks().stream()
            .anyMatch(task -> task.processedRecords() > 0 && task.backlogRecords() > 0);
  }

  boolean hasOnlyRunningTasks() {
    return report.tasks().stream().allMatch(task -> task.phase() == TaskReport.Phase.RUNNING);
  }

  /** Returns whether the report is free of stalls and replays. */
  boolean isRepresentative() {
    return getSeconds() < Tuning.TRANSIENT_SECONDS && !hasRecoveringTask;
  }

  /**
   * Returns the execution time of {@code task}, without that in which other threads had the core.
   */
  double getCpuNanos(TaskReport task) {
    long loopNanos = report.cpuTime().loopNanos();
    return task.executionNanos()
        * (report.busyNanos() <= loopNanos ? 1 : (double) loopNanos / report.busyNanos());
  }

  /** Returns how much the report says about lasting costs, in seconds. */
  double getWeight() {
    return isRepresentative() && !report.tasks().isEmpty()
        ? getSeconds() * Numerics.computeDecay(getCompilerLoad(), Tuning.LOAD_TOLERANCE)
        : 0;
  }

  private double toLoad(long nanos) {
    return (double) nanos / report.intervalNanos() / getCoreCount();
  }
}
