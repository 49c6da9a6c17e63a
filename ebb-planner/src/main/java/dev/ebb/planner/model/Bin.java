package dev.ebb.planner.model;

import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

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
  private final double[] chainWork;
  private long stateBytes;

  private double headroom;

  Bin(Machine machine, int chainCount) {
    this.machine = machine;
    shares = new double[chainCount];
    taskCounts = new int[chainCount];
    chainWork = new double[chainCount];
  }

  public Machine getMachine() {
    return machine;
  }

  /** Returns a copy, so that the caller may move tasks while it iterates. */
  public List<TaskProfile> listTasks() {
    return List.copyOf(tasks);
  }

  public boolean isEmpty() {
    return tasks.isEmpty();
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
    return Arrays.stream(chainWork).sum();
  }

  /** Returns the chain that causes most of the work. */
  public int findMainChain() {
    return IntStream.range(0, chainWork.length)
        .reduce(0, (best, chain) -> chainWork[chain] > chainWork[best] ? chain : best);
  }

  /** Returns the sum of the tasks' {@link LoadModel#computeHeadroom}. */
  double getHeadroom() {
    return headroom;
  }

  /** Returns the part of the disk that the tasks' state fills. */
  public double getDiskUse() {
    return Numerics.divideOrZero((double) stateBytes, (double) machine.diskBytes());
  }

  public boolean hasSpaceFor(TaskProfile task) {
    return stateBytes + task.stateBytes() <= Tuning.TARGET_DISK_USE * machine.diskBytes();
  }

  void addTask(TaskProfile task, LoadModel model) {
    tasks.add(task);
    adjustTotals(task, model, 1);
  }

  void removeTask(TaskProfile task, LoadModel model) {
    tasks.remove(task);
    adjustTotals(task, model, -1);
  }

  private void adjustTotals(TaskProfile task, LoadModel model, int sign) {
    shares[task.getChain()] += sign * task.share();
    taskCounts[task.getChain()] += sign;
    stateBytes += sign * task.stateBytes();
    chainWork[task.getChain()] += sign * model.computeWork(task);
    headroom += sign * model.computeHeadroom(task);
    cachedLoad = Double.NaN;
  }
}
