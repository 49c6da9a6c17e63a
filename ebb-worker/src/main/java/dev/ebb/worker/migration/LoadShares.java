package dev.ebb.worker.migration;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.TaskReport;
import java.util.List;

/**
 * The busy fraction of a worker's core, and the part of it that one task causes.
 *
 * @param taskLoad the worker's load times the task's share of the execution time
 */
record LoadShares(double workerLoad, double taskLoad) {
  static LoadShares of(double workerLoad, List<TaskReport> reports, TaskId task) {
    long totalNanos = 0;
    long taskNanos = 0;
    for (TaskReport report : reports) {
      totalNanos += report.executionNanos();
      taskNanos += report.task().equals(task) ? report.executionNanos() : 0;
    }
    return new LoadShares(workerLoad, workerLoad * taskNanos / Math.max(totalNanos, 1));
  }
}
