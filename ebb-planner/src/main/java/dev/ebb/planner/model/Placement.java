package dev.ebb.planner.model;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.Relays;
import dev.ebb.cluster.TaskId;
import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
import dev.ebb.planner.Usage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An assignment of tasks to real or hypothetical workers, with the loads that it would cause. */
public final class Placement {
  private final LoadModel model;
  private final List<TaskProfile> tasks;
  private final List<Bin> bins = new ArrayList<>();
  private final Map<NodeId, Bin> binsByNode = new HashMap<>();
  private final @Nullable Bin[] binsByTask;

  /** For each chain, the number of bins that have a task of it. */
  private final int[] hostCounts;

  private final BitSet usedChains = new BitSet();
  private final double totalHeadroom;

  private Placement(LoadModel model, List<TaskProfile> tasks) {
    this.model = model;
    this.tasks = tasks;
    binsByTask = new Bin[tasks.size()];
    hostCounts = new int[model.getChains().size()];
    totalHeadroom = tasks.stream().mapToDouble(model::computeHeadroom).sum();
    for (TaskProfile task : tasks) {
      if (model.getChains().get(task.getChain()).relativeRate() > 0
          || task.footprint().liveBytes() > 0) {
        usedChains.set(task.getChain());
      }
    }
  }

  /** Creates a placement in which each task is on the machine that {@code toNode} names, if any. */
  public Placement(
      LoadModel model,
      List<TaskProfile> tasks,
      List<Machine> machines,
      Function<TaskProfile, @Nullable NodeId> toNode) {
    this(model, tasks);
    machines.forEach(this::addBin);
    for (TaskProfile task : tasks) {
      Bin bin = binsByNode.get(toNode.apply(task));
      if (bin != null) {
        assignTask(task, bin);
      }
    }
  }

  public Placement copy() {
    return copyWithModel(model);
  }

  public Placement copyAtRate(double rate) {
    return copyWithModel(model.withRate(rate));
  }

  /**
   * Returns a copy in which to compare moves, at a rate that brings the mean load of {@code
   * binCount} bins near the target. No move lowers a load that all workers share, and an imbalance
   * is best removed before the rate rises.
   */
  public Placement copyNearTarget(int binCount) {
    return copyNearTarget(binCount, Tuning.MAX_GROWTH);
  }

  /** Like {@link #copyNearTarget(int)}, with at most {@code maxGrowth} times the present rate. */
  public Placement copyNearTarget(int binCount, double maxGrowth) {
    double targetLoad = model.getTargetLoad();
    double meanLoad = predictMeanLoad(binCount);
    double change =
        Math.clamp(meanLoad, targetLoad - 3 * Tuning.LOAD_TOLERANCE, targetLoad) - meanLoad;
    double recordLoad =
        tasks.stream().mapToDouble(model::computeRecordWork).sum() / estimateSpeed(binCount);
    double newRecordLoad =
        Math.clamp(
            recordLoad + change, Math.min(recordLoad, targetLoad / 2), maxGrowth * recordLoad);
    return copyWithModel(
        model
            .scaleDemand(Numerics.divideOrZero(newRecordLoad, recordLoad))
            .withTargetLoad(Math.max(targetLoad, meanLoad + newRecordLoad - recordLoad)));
  }

  public Placement copyWithModel(LoadModel newModel) {
    var copy = new Placement(newModel, tasks);
    for (Bin bin : bins) {
      Bin binCopy = copy.addBin(bin.getMachine());
      bin.listTasks().forEach(task -> copy.assignTask(task, binCopy));
    }
    return copy;
  }

  public LoadModel getModel() {
    return model;
  }

  /** Returns all tasks, assigned or not. */
  public List<TaskProfile> getTasks() {
    return tasks;
  }

  public List<TaskProfile> listUnassignedTasks() {
    return tasks.stream().filter(task -> findBin(task) == null).toList();
  }

  public List<Bin> getBins() {
    return Collections.unmodifiableList(bins);
  }

  public int countBins() {
    return bins.size();
  }

  public int countHosts(int chain) {
    return hostCounts[chain];
  }

  public @Nullable Bin findBin(TaskProfile task) {
    return binsByTask[task.index()];
  }

  public @Nullable Bin findBin(@Nullable NodeId node) {
    return binsByNode.get(node);
  }

  public Bin addBin(Machine machine) {
    var bin = new Bin(machine, hostCounts.length);
    invalidateLinksAtRelayThreshold();
    bins.add(bin);
    if (machine.node() != null) {
      binsByNode.put(machine.node(), bin);
    }
    return bin;
  }

  /** Removes {@code bin}, and leaves its tasks unassigned. */
  public void removeBin(Bin bin) {
    bin.listTasks().forEach(this::unassignTask);
    bins.remove(bin);
    binsByNode.remove(bin.getMachine().node());
    invalidateLinksAtRelayThreshold();
  }

  /** Moves {@code task} to {@code bin}. */
  public void assignTask(TaskProfile task, Bin bin) {
    unassignTask(task);
    bin.addTask(task, model);
    binsByTask[task.index()] = bin;
    if (bin.countTasks(task.getChain()) == 1) {
      changeHostCount(bin, task.getChain(), 1);
    }
  }

  public void unassignTask(TaskProfile task) {
    Bin bin = findBin(task);
    if (bin != null) {
      bin.removeTask(task, model);
      binsByTask[task.index()] = null;
      if (!bin.hostsChain(task.getChain())) {
        changeHostCount(bin, task.getChain(), -1);
      }
    }
  }

  /** Returns whether handoffs are relayed, so that a move hardly changes a third worker's load. */
  public boolean isRelayed() {
    return Relays.isRelayed(bins.size());
  }

  /** Returns the load of {@code bin}, where 1 is saturation. */
  public double predictLoad(Bin bin) {
    if (Double.isNaN(bin.cachedLoad)) {
      bin.cachedLoad = predictLoadOn(bin, bin.getMachine());
    }
    return bin.cachedLoad;
  }

  /** Returns the load that the tasks of {@code bin} would cause on {@code machine}. */
  public double predictLoadOn(Bin bin, Machine machine) {
    return model.getCosts().computeLoad(predictUsage(bin)) / machine.speed()
        + machine.residualLoad();
  }

  /**
   * Returns the load that the target limits. It is higher than that of {@code bin} if more outputs
   * pass the bin than the others, and lower if fewer do, so the headroom costs no workers.
   */
  public double predictPlanningLoad(Bin bin) {
    return predictLoad(bin) + bin.getHeadroom() - totalHeadroom / bins.size();
  }

  /** Returns the mean load, weighted by the workers' speeds. */
  public double predictMeanLoad() {
    return bins.stream().mapToDouble(bin -> predictLoad(bin) * bin.getMachine().speed()).sum()
        / sumSpeeds();
  }

  /**
   * Returns the mean load if {@code binCount} bins like these shared all tasks, assigned or not.
   */
  public double predictMeanLoad(int binCount) {
    return predictFixedLoad()
        + tasks.stream().mapToDouble(model::computeWork).sum() / estimateSpeed(binCount);
  }

  /** Returns the worker of each task that has one. All bins must be real workers. */
  public SortedMap<TaskId, NodeId> listOwners() {
    var owners = new TreeMap<TaskId, NodeId>();
    for (Bin bin : bins) {
      NodeId node = Objects.requireNonNull(bin.getMachine().node());
      bin.listTasks().forEach(task -> owners.put(task.id(), node));
    }
    return owners;
  }

  /** Returns the load that {@code bin} would add if the rate surged. */
  public double predictSurgeLoad(Bin bin) {
    double recordWork = bin.getWork() - bin.countTasks() * model.computeIdleTaskWork();
    return (model.getSurgeFactor() - 1) * recordWork / bin.getMachine().speed();
  }

  /** Returns the workers like these whose disks and memories hold the state, with room to move. */
  public int countStorageWorkers() {
    Machine typical = createTypicalMachine();
    double totalUse =
        typical.computeStorageUse(
            tasks.stream().mapToLong(task -> task.footprint().liveBytes()).sum(),
            tasks.stream().mapToLong(task -> task.footprint().indexBytes()).sum());
    return (int) Math.ceil(totalUse / (Tuning.TARGET_STORAGE_USE - Tuning.LOAD_TOLERANCE));
  }

  /** Returns the mean load that a worker with tasks has whatever their work. */
  private double predictFixedLoad() {
    return bins.stream()
        .filter(bin -> !bin.isEmpty())
        .mapToDouble(bin -> predictLoad(bin) - bin.getWork() / bin.getMachine().speed())
        .average()
        .orElse(0);
  }

  public double predictPeakLoad() {
    return bins.stream().mapToDouble(this::predictLoad).max().orElse(0);
  }

  public Usage predictUsage(Bin bin) {
    return predictUsage(bin, bin.shares);
  }

  /** Returns the usage of {@code bin} if it processes {@code shares} of the chains' records. */
  public Usage predictUsage(Bin bin, double[] shares) {
    if (bin.cachedLinkCount < 0) {
      bin.cachedLinkCount = model.countLinks(bin::hostsChain, hostCounts, bins.size());
    }
    return model.predictUsage(
        shares, bin.countTasks(), bin.cachedLinkCount, model.hasSource(bin::hostsChain));
  }

  /** Returns the work per unit of speed, if all tasks were spread in proportion to it. */
  public double computeMeanWork() {
    return tasks.stream().mapToDouble(model::computeWork).sum() / sumSpeeds();
  }

  /** Returns the ingress rate at which the records of one task saturate the fastest core. */
  public double computeMaxRate() {
    double topSpeed =
        bins.stream().mapToDouble(bin -> bin.getMachine().coreSpeed()).max().orElse(1);
    return topSpeed / findLargestWork(tasks, model.toUnitRate());
  }

  /** Returns whether the records of one task load its core beyond the target. */
  public boolean hasHotTask() {
    return bins.stream()
        .anyMatch(
            bin ->
                findLargestWork(bin.listTasks(), model)
                    > model.getTargetLoad() * bin.getMachine().coreSpeed());
  }

  /**
   * Returns whether one task causes nearly all work of {@code bin}, so that no move relieves it.
   */
  public boolean isIndivisible(Bin bin) {
    double largestWork = findLargestWork(bin.listTasks(), model);
    double totalWork = bin.listTasks().stream().mapToDouble(model::computeRecordWork).sum();
    return largestWork > (1 - Tuning.LOAD_TOLERANCE) * totalWork && 2 * largestWork > bin.getWork();
  }

  /** Until records cause some load or most work, they do not show how to divide the workers. */
  public boolean isWorkKnown() {
    double recordWork = tasks.stream().mapToDouble(model::computeRecordWork).sum();
    return recordWork > Tuning.LOAD_TOLERANCE * bins.size()
        || 2 * recordWork > tasks.stream().mapToDouble(model::computeWork).sum();
  }

  /**
   * Returns whether {@code chain} has had neither records nor state, as in a bulk load of an
   * earlier chain. Its tasks stay spread, since one bin would hold them all until records arrive.
   */
  public boolean isUnused(int chain) {
    return !usedChains.get(chain);
  }

  /** Counts the pairs of a used chain and a bin beyond those of chains that share boundaries. */
  public int countSurplusHosts() {
    return Math.max(0, -countSpareHosts());
  }

  /** Counts the further pairs that would be no surplus. It is negative if there is one. */
  public int countSpareHosts() {
    int splitCount =
        IntStream.range(0, hostCounts.length)
            .filter(chain -> !isUnused(chain))
            .map(chain -> hostCounts[chain] - 1)
            .sum();
    return bins.size() - 1 - splitCount;
  }

  /** Returns what to expect of a new worker. */
  public Machine createTypicalMachine() {
    return Machine.createTypical(bins.stream().map(Bin::getMachine).toList());
  }

  private double estimateSpeed(int binCount) {
    return sumSpeeds() * binCount / bins.size();
  }

  private static double findLargestWork(List<TaskProfile> tasks, LoadModel model) {
    return tasks.stream().mapToDouble(model::computeRecordWork).reduce(0, Math::max);
  }

  public double sumSpeeds() {
    return bins.stream().mapToDouble(bin -> bin.getMachine().speed()).sum();
  }

  private void changeHostCount(Bin bin, int chain, int change) {
    hostCounts[chain] += change;
    bin.cachedLinkCount = -1;
    // With more hosts, relays bound the links of all other bins.
    if (hostCounts[chain] <= Relays.MAX_DIRECT_WORKERS) {
      invalidateLinks();
    }
  }

  private void invalidateLinksAtRelayThreshold() {
    if (Math.abs(bins.size() - Relays.MAX_DIRECT_WORKERS) <= 1) {
      invalidateLinks();
    }
  }

  private void invalidateLinks() {
    for (Bin bin : bins) {
      bin.cachedLinkCount = -1;
      bin.cachedLoad = Double.NaN;
    }
  }
}
