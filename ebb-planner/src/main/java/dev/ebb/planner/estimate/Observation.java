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
 * @param isRepresentative whether the report is free of stalls and replays
 * @param weight how much the report says about lasting costs, in seconds
 */
public record Observation(
    NodeId node, long arrivalNanos, WorkerReport report, boolean isRepresentative, double weight) {
  /** Derives the quantities that the statistics of every task need. */
  public static Observation of(NodeId node, long arrivalNanos, WorkerReport report) {
    var raw = new Observation(node, arrivalNanos, report, false, 0);
    boolean isRepresentative =
        raw.getSeconds() < Tuning.TRANSIENT_SECONDS
            && report.tasks().stream()
                .noneMatch(task -> task.phase() == TaskReport.Phase.RECOVERING);
    double passingLoad = raw.getCompilerLoad() + raw.toLoad(report.cpuTime().backgroundNanos());
    double weight =
        isRepresentative && !report.tasks().isEmpty()
            ? raw.getSeconds() * Numerics.computeDecay(passingLoad, Tuning.LOAD_TOLERANCE)
            : 0;
    return new Observation(node, arrivalNanos, report, isRepresentative, weight);
  }

  Observation scaleWeight(double factor) {
    return new Observation(node, arrivalNanos, report, isRepresentative, factor * weight);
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
    return 2 * getSaturatedFraction() > 1;
  }

  double getSaturatedFraction() {
    return toLoad(report.saturatedNanos());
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

  /**
   * Returns the execution time of {@code task}, without that in which other threads had the core.
   * The time for which user code blocks the loop counts, since it moves with the task.
   */
  double getCpuNanos(TaskReport task) {
    CpuTime cpuTime = report.cpuTime();
    long otherThreadNanos =
        Math.max(0, cpuTime.servingNanos() - cpuTime.loopNanos())
            + cpuTime.compilerNanos()
            + cpuTime.backgroundNanos();
    long preemptedNanos = Math.clamp(report.busyNanos() - cpuTime.loopNanos(), 0, otherThreadNanos);
    return task.executionNanos()
        * (1 - Numerics.divideOrZero((double) preemptedNanos, (double) report.busyNanos()));
  }

  private double toLoad(long nanos) {
    return (double) nanos / report.intervalNanos() / getCoreCount();
  }
}
