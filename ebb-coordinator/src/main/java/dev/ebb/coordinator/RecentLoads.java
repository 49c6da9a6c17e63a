package dev.ebb.coordinator;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The busy fractions of the workers over the last seconds, and the part that each task causes. One
 * report predicts little, since most of a machine's noise passes within a second. The load of a
 * task moves with it at once, and not only as reports show it.
 */
final class RecentLoads {
  private static final double REPORT_WEIGHT = 0.3;

  /** Up to this multiple of the execution time, a worker's busy time serves its tasks' records. */
  private static final double MAX_OVERHEAD = 2;

  /** Loads are in cores. */
  private static final class WorkerLoad {
    final int coreCount;
    double load;
    boolean hasTaskChange;

    WorkerLoad(int coreCount, double load) {
      this.coreCount = coreCount;
      this.load = load;
    }
  }

  private final Map<Incarnation, WorkerLoad> workers = new HashMap<>();
  private final Map<TaskId, Double> taskLoads = new HashMap<>();
  private final Map<TaskId, Incarnation> owners = new HashMap<>();

  void addReport(Incarnation worker, WorkerReport report) {
    if (report.intervalNanos() == 0) {
      workers.remove(worker); // It is warming up.
      return;
    }
    double load = (double) report.busyNanos() / report.intervalNanos();
    WorkerLoad recent =
        workers.computeIfAbsent(worker, _ -> new WorkerLoad(report.coreCount(), load));
    if (recent.hasTaskChange) {
      recent.hasTaskChange = false; // The report covers the time before the change too.
      return;
    }
    recent.load = blendLoads(recent.load, load);
    double executionNanos = report.tasks().stream().mapToLong(TaskReport::executionNanos).sum();
    double overhead = Math.min(report.busyNanos() / Math.max(1, executionNanos), MAX_OVERHEAD);
    for (TaskReport task : report.tasks()) {
      owners.put(task.task(), worker);
      taskLoads.merge(
          task.task(),
          overhead * task.executionNanos() / report.intervalNanos(),
          RecentLoads::blendLoads);
    }
  }

  /** Counts the load of {@code task} on {@code target} from now on. */
  void moveTask(TaskId task, Incarnation target) {
    Incarnation source = owners.put(task, target);
    if (source != null && !source.equals(target)) {
      changeLoad(source, -getTaskLoad(task));
      changeLoad(target, getTaskLoad(task));
    }
  }

  void removeWorkers(Predicate<Incarnation> isObsolete) {
    workers.keySet().removeIf(isObsolete);
  }

  /** Returns a fraction of all of the worker's cores, which is 1 if it has reported none. */
  double getWorkerLoad(Incarnation worker) {
    WorkerLoad recent = workers.get(worker);
    return recent == null ? 1 : recent.load / recent.coreCount;
  }

  /** Returns a fraction of one core. */
  double getTaskLoad(TaskId task) {
    return taskLoads.getOrDefault(task, 0.0);
  }

  private void changeLoad(Incarnation worker, double change) {
    WorkerLoad recent = workers.get(worker);
    if (recent != null) {
      recent.load = Math.max(0, recent.load + change);
      recent.hasTaskChange = true;
    }
  }

  private static double blendLoads(double earlier, double latest) {
    return earlier + REPORT_WEIGHT * (latest - earlier);
  }
}
