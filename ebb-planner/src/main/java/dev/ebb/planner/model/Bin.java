package dev.ebb.planner.model;

import dev.ebb.planner.Tuning;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The tasks of one worker in a {@link Placement}, with their totals. */
public final class Bin {
  final double[] shares;

  /** The predicted load, or NaN if it must be computed again. */
  double cachedLoad = Double.NaN;

  /** The link count, or -1 if it must be computed again. */
  int cachedLinkCount = -1;

  private final Machine machine;
  private final Map<Integer, TaskProfile> tasksByIndex = new LinkedHashMap<>();
  private final int[] taskCounts;
  private final double[] chainWork;
  private long liveBytes;
  private long indexBytes;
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
    return List.copyOf(tasksByIndex.values());
  }

  public boolean isEmpty() {
    return tasksByIndex.isEmpty();
  }

  public int countTasks() {
    return tasksByIndex.size();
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

  public double getWork(int chain) {
    return chainWork[chain];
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

  public double getDiskUse() {
    return machine.computeDiskUse(liveBytes);
  }

  public double getMemoryUse() {
    return machine.computeMemoryUse(indexBytes);
  }

  public double getStorageUse() {
    return machine.computeStorageUse(liveBytes, indexBytes);
  }

  public boolean hasSpaceFor(TaskProfile task) {
    return machine.computeStorageUse(
            liveBytes + task.footprint().liveBytes(), indexBytes + task.footprint().indexBytes())
        <= Tuning.TARGET_STORAGE_USE;
  }

  void addTask(TaskProfile task, LoadModel model) {
    tasksByIndex.put(task.index(), task);
    adjustTotals(task, model, 1);
  }

  void removeTask(TaskProfile task, LoadModel model) {
    tasksByIndex.remove(task.index());
    adjustTotals(task, model, -1);
  }

  private void adjustTotals(TaskProfile task, LoadModel model, int sign) {
    shares[task.getChain()] += sign * task.share();
    taskCounts[task.getChain()] += sign;
    liveBytes += sign * task.footprint().liveBytes();
    indexBytes += sign * task.footprint().indexBytes();
    chainWork[task.getChain()] += sign * model.computeWork(task);
    headroom += sign * model.computeHeadroom(task);
    cachedLoad = Double.NaN;
  }
}
