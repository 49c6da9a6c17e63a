package dev.ebb.planner.model;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.Relays;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.planner.Usage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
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

  private Placement(LoadModel model, List<TaskProfile> tasks) {
    this.model = model;
    this.tasks = tasks;
    binsByTask = new Bin[tasks.size()];
    hostCounts = new int[model.getChains().size()];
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

  public List<Bin> getBins() {
    return Collections.unmodifiableList(bins);
  }

  public int countBins() {
    return bins.size();
  }

  public @Nullable Bin findBin(TaskProfile task) {
    return binsByTask[task.index()];
  }

  public @Nullable Bin findBin(@Nullable NodeId node) {
    return binsByNode.get(node);
  }

  public Bin addBin(Machine machine) {
    var bin = new Bin(machine, hostCounts.length);
    invalidateLinks();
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
    invalidateLinks();
  }

  /** Moves {@code task} to {@code bin}. */
  public void assignTask(TaskProfile task, Bin bin) {
    unassignTask(task);
    bin.addTask(task, model.computeWork(task));
    binsByTask[task.index()] = bin;
    if (bin.countTasks(task.getChain()) == 1) {
      changeHostCount(bin, task.getChain(), 1);
    }
  }

  public void unassignTask(TaskProfile task) {
    Bin bin = findBin(task);
    if (bin != null) {
      bin.removeTask(task, model.computeWork(task));
      binsByTask[task.index()] = null;
      if (!bin.hostsChain(task.getChain())) {
        changeHostCount(bin, task.getChain(), -1);
      }
    }
  }

  /** Returns whether handoffs are relayed, so that a move hardly changes a third worker's load. */
  public boolean isRelayed() {
    return bins.size() > model.getMaxDirectWorkers();
  }

  /** Returns the load of {@code bin}, where 1 is saturation. */
  public double predictLoad(Bin bin) {
    if (Double.isNaN(bin.cachedLoad)) {
      Machine machine = bin.getMachine();
      bin.cachedLoad =
          model.getCosts().computeLoad(predictUsage(bin)) / machine.speed()
              + machine.residualLoad();
    }
    return bin.cachedLoad;
  }

  /** Returns the mean load, weighted by the workers' speeds. */
  public double predictMeanLoad() {
    return bins.stream().mapToDouble(bin -> predictLoad(bin) * bin.getMachine().speed()).sum()
        / sumSpeeds();
  }

  public double predictPeakLoad() {
    return bins.stream().mapToDouble(this::predictLoad).max().orElse(0);
  }

  public Usage predictUsage(Bin bin) {
    return predictUsage(bin, bin.shares);
  }

  /** Returns the usage of {@code bin} if it processes {@code shares} of the chains' records. */
  public Usage predictUsage(Bin bin, double[] shares) {
    boolean hasProducers = false;
    for (int chain = 0; chain < shares.length; chain++) {
      hasProducers |= bin.hostsChain(chain) && getDescriptor(chain).isSource();
    }
    if (bin.cachedLinkCount < 0) {
      bin.cachedLinkCount = countLinks(bin);
    }
    return model.predictUsage(shares, bin.countTasks(), bin.cachedLinkCount, hasProducers);
  }

  /** Returns the work per unit of speed, if all tasks were spread in proportion to it. */
  public double computeMeanWork() {
    return tasks.stream().mapToDouble(model::computeWork).sum() / sumSpeeds();
  }

  /** Returns the ingress rate at which the records of one task saturate the fastest worker. */
  public double computeMaxRate() {
    double topSpeed = bins.stream().mapToDouble(bin -> bin.getMachine().speed()).max().orElse(1);
    return topSpeed
        / tasks.stream().mapToDouble(model.withRate(1)::computeRecordWork).reduce(0, Math::max);
  }

  /**
   * Counts, for each edge of the pipeline, the workers that {@code bin} sends to or receives from.
   * Relays bound that to about what it is where they start.
   */
  private int countLinks(Bin bin) {
    int linkCount = 0;
    for (int source = 0; source < hostCounts.length; source++) {
      for (int target : getDescriptor(source).downstreamChains()) {
        linkCount += bin.hostsChain(source) ? countOtherHosts(bin, target) : 0;
        linkCount += bin.hostsChain(target) ? countOtherHosts(bin, source) : 0;
      }
    }
    return isRelayed() ? Math.min(linkCount, Relays.MAX_DIRECT_WORKERS) : linkCount;
  }

  private int countOtherHosts(Bin bin, int chain) {
    return hostCounts[chain] - (bin.hostsChain(chain) ? 1 : 0);
  }

  private double sumSpeeds() {
    return bins.stream().mapToDouble(bin -> bin.getMachine().speed()).sum();
  }

  private Deployment.ChainDescriptor getDescriptor(int chain) {
    return model.getChains().get(chain).descriptor();
  }

  private void changeHostCount(Bin bin, int chain, int change) {
    hostCounts[chain] += change;
    bin.cachedLinkCount = -1;
    invalidateLinks();
  }

  private void invalidateLinks() {
    if (!isRelayed()) {
      for (Bin bin : bins) {
        bin.cachedLinkCount = -1;
        bin.cachedLoad = Double.NaN;
      }
    }
  }
}
