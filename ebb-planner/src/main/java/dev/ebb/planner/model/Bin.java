package dev.ebb.planner.model;

import dev.ebb.planner.Numerics;
import java.util.ArrayList;
import java.util.List;

/** The tasks of one worker in a {@link Placement}, with their totals. */
public final class Bin {
  final double[] shares;

  /** The predicted load, or NaN if it must be computed again. */
  double cachedLoad = Double.NaN;

  /** The link count, or -1 if it must be computed again. */
  int cachedLinkCount = -1;

  private final Machine machine;
  private final List<TaskProfile> tasks = new ArrayList<>();
  private final int[] taskCounts;
  private long stateBytes;
  private double work;

  Bin(Machine machine, int chainCount) {
    this.machine = machine;
    shares = new double[chainCount];
    taskCounts = new int[chainCount];
  }

  public Machine getMachine() {
    return machine;
  }

  /** Returns a copy, so that the caller may move tasks while it iterates. */
  public List<TaskProfile> listTasks() {
    return List.copyOf(tasks);
  }

  public int countTasks() {
    return tasks.size();
  }

  public int countTasks(int chain) {
    return taskCounts[chain];
  }

  public boolean hostsChain(int chain) {
    return taskCounts[chain] > 0;
  }

  /** Returns the sum of the tasks' {@link LoadModel#computeWork}. */
  public double getWork() {
    return work;
  }

  /** Returns the part of the disk that the tasks' state fills. */
  public double getDiskUse() {
    return Numerics.divideOrZero((double) stateBytes, (double) machine.diskBytes());
  }

  public boolean hasSpaceFor(TaskProfile task) {
    return stateBytes + task.stateBytes() <= machine.diskBytes();
  }

  void addTask(TaskProfile task, double taskWork) {
    tasks.add(task);
    adjustTotals(task, taskWork, 1);
  }

  void removeTask(TaskProfile task, double taskWork) {
    tasks.remove(task);
    adjustTotals(task, taskWork, -1);
  }

  private void adjustTotals(TaskProfile task, double taskWork, int sign) {
    shares[task.getChain()] += sign * task.share();
    taskCounts[task.getChain()] += sign;
    stateBytes += sign * task.stateBytes();
    work += sign * taskWork;
    cachedLoad = Double.NaN;
  }
}
