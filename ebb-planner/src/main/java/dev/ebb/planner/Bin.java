package dev.ebb.planner;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** The tasks of one worker, real or hypothetical, with their totals. */
final class Bin {
  /** Leaves disk space for merges and growth. */
  private static final double DISK_UTILIZATION = 0.8;

  /**
   * A cache fills whatever memory it has, so its size overstates its need. Overcommitting limits
   * how much of it one step evicts; the resulting misses then appear in the measured execution
   * times.
   */
  private static final double MEMORY_OVERCOMMIT = 3;

  /**
   * What a worker offers.
   *
   * @param residualLoad observed load that the model does not explain
   * @param canUnload false while the worker copes, and its load is expected to fall by itself
   */
  record Capacity(
      double speed, double residualLoad, boolean canUnload, long memoryBytes, long diskBytes) {}

  private final Capacity capacity;
  private final List<TaskProfile> tasks = new ArrayList<>();
  private final double[] shares;
  private final int[] taskCounts;
  private long stateBytes;
  private long cachedBytes;

  Bin(Capacity capacity, int chainCount) {
    this.capacity = capacity;
    shares = new double[chainCount];
    taskCounts = new int[chainCount];
  }

  void addTask(TaskProfile task) {
    tasks.add(task);
    adjustTotals(task, 1);
  }

  void removeTask(TaskProfile task) {
    tasks.remove(task);
    adjustTotals(task, -1);
  }

  /** Evaluates {@code metric} on the totals with {@code task} added (+1) or removed (-1). */
  double evaluateChange(TaskProfile task, int sign, ToDoubleFunction<Bin> metric) {
    double originalShare = shares[task.getChain()];
    adjustTotals(task, sign);
    double value = metric.applyAsDouble(this);
    adjustTotals(task, -sign);
    shares[task.getChain()] = originalShare;
    return value;
  }

  boolean hasSpaceFor(TaskProfile task) {
    return task.stateBytes() <= getFreeDiskBytes()
        && cachedBytes + task.cachedBytes() <= MEMORY_OVERCOMMIT * capacity.memoryBytes();
  }

  double getFreeDiskBytes() {
    return DISK_UTILIZATION * capacity.diskBytes() - stateBytes;
  }

  Capacity getCapacity() {
    return capacity;
  }

  List<TaskProfile> getTasks() {
    return Collections.unmodifiableList(tasks);
  }

  boolean isEmpty() {
    return tasks.isEmpty();
  }

  double getShare(int chain) {
    return shares[chain];
  }

  int getTaskCount(int chain) {
    return taskCounts[chain];
  }

  boolean hostsChain(int chain) {
    return taskCounts[chain] > 0;
  }

  private void adjustTotals(TaskProfile task, int sign) {
    shares[task.getChain()] += sign * task.share();
    taskCounts[task.getChain()] += sign;
    stateBytes += sign * task.stateBytes();
    cachedBytes += sign * task.cachedBytes();
  }
}
