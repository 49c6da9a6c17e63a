package dev.ebb.planner.model;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.Relays;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.planner.Usage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An assignment of tasks to real or hypothetical workers, with the loads that it would cause. */
public final class Placement {
  private final LoadModel model;
  private final List<TaskProfile> tasks;
  private final List<Bin> bins = new ArrayList<>();
  private final Map<NodeId, Bin> binsByNode = new HashMap<>();
  private final @Nullable Bin[] binsByTask;

  /** For each chain, the ids of the bins that have a task of it. */
  private final List<BitSet> hosts;

  private int nextBinId;

  private Placement(LoadModel model, List<TaskProfile> tasks) {
    this.model = model;
    this.tasks = tasks;
    binsByTask = new Bin[tasks.size()];
    hosts = Stream.generate(BitSet::new).limit(model.getChains().size()).toList();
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
    return copyAtRate(model.getRate());
  }

  public Placement copyAtRate(double rate) {
    var copy = new Placement(model.withRate(rate), tasks);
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
    var bin = new Bin(nextBinId++, machine, hosts.size());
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
    updateHosts(bin, task.getChain());
  }

  public void unassignTask(TaskProfile task) {
    Bin bin = findBin(task);
    if (bin != null) {
      bin.removeTask(task, model.computeWork(task));
      binsByTask[task.index()] = null;
      updateHosts(bin, task.getChain());
    }
  }

  /** Returns whether handoffs are relayed, so that a move changes no third worker's load. */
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

  /** Counts the workers that {@code bin} sends handoffs to, plus those that it receives from. */
  private int countLinks(Bin bin) {
    if (isRelayed()) {
      // The links to the neighbors on the grid are about as many, whichever tasks a worker has.
      return Relays.MAX_DIRECT_WORKERS;
    }
    var targets = new BitSet();
    var sources = new BitSet();
    for (int source = 0; source < hosts.size(); source++) {
      for (int target : getDescriptor(source).downstreamChains()) {
        if (bin.hostsChain(source)) {
          targets.or(hosts.get(target));
        }
        if (bin.hostsChain(target)) {
          sources.or(hosts.get(source));
        }
      }
    }
    targets.clear(bin.id);
    sources.clear(bin.id);
    return targets.cardinality() + sources.cardinality();
  }

  private double sumSpeeds() {
    return bins.stream().mapToDouble(bin -> bin.getMachine().speed()).sum();
  }

  private Deployment.ChainDescriptor getDescriptor(int chain) {
    return model.getChains().get(chain).descriptor();
  }

  private void updateHosts(Bin bin, int chain) {
    if (hosts.get(chain).get(bin.id) != bin.hostsChain(chain)) {
      hosts.get(chain).flip(bin.id);
      invalidateLinks();
    }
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
