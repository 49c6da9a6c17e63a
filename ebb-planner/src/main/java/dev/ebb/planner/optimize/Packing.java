package dev.ebb.planner.optimize;

import dev.ebb.planner.Tuning;
import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.LoadModel;
import dev.ebb.planner.model.Machine;
import dev.ebb.planner.model.Placement;
import dev.ebb.planner.model.TaskProfile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** One pass of the {@link Packer}, which fills one bin after another up to a limit. */
final class Packing {
  /**
   * A chain with its tasks, the largest first, and all bins in the order in which it takes them.
   */
  record Chain(int number, List<TaskProfile> tasks, List<Bin> bins) {}

  private final Placement placement;
  private final LoadModel model;
  private final double loadLimit;
  private final double storageUseLimit;

  /** Exact for the chains that have been added, and estimated for those upstream. */
  private final int[] hostCounts;

  private final List<Host> hosts = new ArrayList<>();
  private final Map<Bin, Host> lastHostsByBin = new LinkedHashMap<>();

  /** A {@code utilization} below 1 raises the rate, and one above 1 raises the limits. */
  Packing(Placement placement, double utilization) {
    this.placement = placement;
    LoadModel present = placement.getModel();
    model = present.withRate(present.getRate() / Math.min(1, utilization));
    loadLimit = model.getTargetLoad() * Math.max(1, utilization);
    storageUseLimit = Tuning.TARGET_STORAGE_USE * Math.max(1, utilization);
    hostCounts = model.estimateHostCounts(placement.countBins());
  }

  /** Adds {@code chain}, and returns whether the remaining bins had room for it. */
  boolean tryAddChain(Chain chain) {
    SequencedMap<Bin, Host> candidates = listCandidates(chain);
    var displacedTasks = new ArrayDeque<TaskProfile>();
    for (TaskProfile task : chain.tasks()) {
      Host owner = candidates.get(placement.findBin(task));
      if (owner == null || !owner.tryAddTask(task)) {
        displacedTasks.add(task);
      }
    }
    // A move to the standby copies no state. Only a host of the chain takes a task for that reason.
    displacedTasks.removeIf(
        task -> {
          Host holder = candidates.get(placement.findBin(task.standby()));
          return holder != null && !holder.tasks.isEmpty() && holder.tryAddTask(task);
        });
    // Once the displaced tasks are placed, the first hosts take those of the last ones.
    var donors = new ArrayDeque<>(candidates.values());
    donors.removeIf(host -> host.tasks.isEmpty());
    hostCounts[chain.number()] = 0;
    for (Host host : candidates.values()) {
      if (host.equals(donors.peekFirst())) {
        donors.removeFirst();
      }
      host.takeTasks(displacedTasks);
      while (displacedTasks.isEmpty() && !donors.isEmpty()) {
        displacedTasks.addAll(donors.removeLast().removeTasks());
        host.takeTasks(displacedTasks);
      }
      if (!host.tasks.isEmpty()) {
        hosts.add(host);
        lastHostsByBin.put(host.bin, host);
        hostCounts[chain.number()]++;
      }
      if (displacedTasks.isEmpty()) {
        break;
      }
    }
    return displacedTasks.isEmpty();
  }

  void assignTasks() {
    hosts.forEach(host -> host.tasks.forEach(task -> placement.assignTask(task, host.bin)));
  }

  /** Returns the used bin that has the most room, and then the unused ones. */
  private SequencedMap<Bin, Host> listCandidates(Chain chain) {
    var candidates = new LinkedHashMap<Bin, Host>();
    lastHostsByBin.values().stream()
        .map(host -> host.shareBin(chain.number()))
        .min(Comparator.comparingDouble(host -> host.fixedLoad + host.taskLoad))
        .ifPresent(host -> candidates.put(host.bin, host));
    for (Bin bin : chain.bins()) {
      if (!lastHostsByBin.containsKey(bin)) {
        candidates.put(bin, new Host(bin, chain.number(), new BitSet(), 0, 0, 0));
      }
    }
    return candidates;
  }

  /** The tasks of one chain in one bin. The totals include the bin's earlier chains. */
  private final class Host {
    private final Bin bin;
    private final BitSet chains = new BitSet();
    private final List<TaskProfile> tasks = new ArrayList<>();
    private final double fixedLoad;
    private double taskLoad;
    private long liveBytes;
    private long indexBytes;

    Host(
        Bin bin,
        int chain,
        BitSet earlierChains,
        double taskLoad,
        long liveBytes,
        long indexBytes) {
      this.bin = bin;
      this.taskLoad = taskLoad;
      this.liveBytes = liveBytes;
      this.indexBytes = indexBytes;
      chains.or(earlierChains);
      chains.set(chain);
      // A small remainder of a bin is not worth compiling another chain.
      boolean isFurtherChain = !earlierChains.isEmpty() && !bin.hostsChain(chain);
      Machine machine = bin.getMachine();
      fixedLoad =
          model.computeFixedWork(chains::get, hostCounts, placement.countBins()) / machine.speed()
              + machine.residualLoad()
              + (isFurtherChain ? Tuning.LOAD_TOLERANCE : 0);
    }

    Host shareBin(int nextChain) {
      return new Host(bin, nextChain, chains, taskLoad, liveBytes, indexBytes);
    }

    /** An empty bin accepts any task, so that a hot one does not raise the limit of the others. */
    boolean tryAddTask(TaskProfile task) {
      double maxLoad =
          loadLimit + (bin.equals(placement.findBin(task)) ? Tuning.LOAD_TOLERANCE : 0);
      boolean isAccepted =
          (tasks.isEmpty() && chains.cardinality() == 1)
              || (fixedLoad + taskLoad + computeLoad(task) <= maxLoad
                  && bin.getMachine()
                          .computeStorageUse(
                              liveBytes + task.footprint().liveBytes(),
                              indexBytes + task.footprint().indexBytes())
                      <= storageUseLimit);
      if (isAccepted) {
        tasks.add(task);
        adjustTotals(task, 1);
      }
      return isAccepted;
    }

    /** Takes tasks from both ends of {@code largestFirst}, while they fit. */
    void takeTasks(Deque<TaskProfile> largestFirst) {
      for (Deque<TaskProfile> queue : List.of(largestFirst, largestFirst.reversed())) {
        while (!queue.isEmpty() && tryAddTask(queue.getFirst())) {
          queue.removeFirst();
        }
      }
    }

    List<TaskProfile> removeTasks() {
      List<TaskProfile> removed = List.copyOf(tasks);
      tasks.clear();
      removed.forEach(task -> adjustTotals(task, -1));
      return removed;
    }

    private void adjustTotals(TaskProfile task, int sign) {
      taskLoad += sign * computeLoad(task);
      liveBytes += sign * task.footprint().liveBytes();
      indexBytes += sign * task.footprint().indexBytes();
    }

    private double computeLoad(TaskProfile task) {
      return model.computeWork(task) / bin.getMachine().speed() + model.computeHeadroom(task);
    }
  }
}
