package dev.ebb.planner;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Decides which workers stay, and which task runs on which of them. */
final class PlacementPlanner {
  /** Below this processing load per worker, measured costs are too uncertain to place by. */
  private static final double IDLE_LOAD = 0.04;

  private static final double PEAK_LOAD_TOLERANCE = 0.02;
  private static final double REPACK_INTERVAL_SECONDS = 10;

  /** Repacking moves many tasks, so it must reduce the peak load to this fraction. */
  private static final double REPACK_PEAK_FRACTION = 0.9;

  private final ClusterStatistics statistics;

  /** Planned owners that the snapshot does not show yet. Planning continues from them. */
  private final Map<TaskId, NodeId> pendingMoves = new HashMap<>();

  private double nextRepackSeconds;

  PlacementPlanner(ClusterStatistics statistics) {
    this.statistics = statistics;
  }

  /** Returns the workers beyond {@code workerCount} that have the fewest bytes to migrate. */
  List<NodeId> selectWorkersToRelease(
      ClusterSnapshot snapshot, List<TaskProfile> tasks, int workerCount) {
    List<WorkerSlot> workers = snapshot.listActiveWorkers();
    Map<TaskId, NodeId> owners = getIntendedOwners(snapshot, workers);
    var migrationBytes = new HashMap<NodeId, Long>();
    for (TaskProfile task : tasks) {
      NodeId owner = owners.get(task.id());
      if (owner != null) {
        migrationBytes.merge(owner, task.getMigrationBytes(), Long::sum);
      }
    }
    return workers.stream()
        .filter(WorkerSlot::isReleasable)
        .map(WorkerSlot::node)
        .sorted(
            Comparator.<NodeId>comparingLong(node -> migrationBytes.getOrDefault(node, 0L))
                .thenComparing(Comparator.reverseOrder()))
        .limit(Math.max(0, workers.size() - workerCount))
        .toList();
  }

  /** Returns {@code workers} without any tasks. */
  Placement createPlacement(LoadModel model, List<WorkerSlot> workers) {
    var capacities = new HashMap<NodeId, Bin.Capacity>();
    for (WorkerSlot slot : workers) {
      WorkerStatistics worker = statistics.getWorker(slot.node());
      capacities.put(
          slot.node(),
          new Bin.Capacity(
              worker.getSpeed(),
              worker.getResidualLoad(),
              worker.isSaturated() || (worker.isWarm() && worker.isSettled()),
              slot.memoryBytes(),
              slot.diskBytes()));
    }
    return new Placement(model, capacities);
  }

  /**
   * The inputs of one placement decision.
   *
   * @param workers the workers that may get tasks
   * @param canRebalance whether there is enough data to move tasks that could stay
   */
  record Request(
      double nowSeconds,
      ClusterSnapshot snapshot,
      List<WorkerSlot> workers,
      List<TaskProfile> tasks,
      LoadModel model,
      double targetLoad,
      boolean canRebalance) {}

  Placement planPlacement(Request request) {
    Placement placement = createPlacement(request.model(), request.workers());
    if (request.workers().isEmpty()) {
      return placement;
    }
    List<TaskProfile> unplaced =
        placement.addOwnedTasks(
            request.tasks(), getIntendedOwners(request.snapshot(), request.workers()));
    if (isIdle(request)) {
      boolean hasEmptyWorker = placement.getBins().stream().anyMatch(Bin::isEmpty);
      EvenSpreader.placeTasks(placement, unplaced);
      if (request.canRebalance() && hasEmptyWorker) {
        EvenSpreader.equalizeCounts(placement);
      }
      new Balancer(placement).enforceDiskLimits();
    } else {
      new Balancer(placement).placeTasks(unplaced);
      if (request.canRebalance()) {
        placement = repackIfOverloaded(rebalanceTasks(placement, request), request);
      }
    }
    pendingMoves.clear();
    pendingMoves.putAll(placement.getOwners());
    request.snapshot().placement().forEach(pendingMoves::remove);
    return placement;
  }

  private boolean isIdle(Request request) {
    return request.model().getProcessingLoad() < IDLE_LOAD * request.workers().size()
        && request.workers().stream()
            .map(slot -> statistics.getWorker(slot.node()))
            .noneMatch(worker -> worker.isWarm() && worker.isSaturated());
  }

  /** Single moves cannot undo a spread that costs too many peers, but a fresh packing can. */
  private Placement repackIfOverloaded(Placement placement, Request request) {
    double peakLoad = placement.predictPeakLoad();
    if (peakLoad <= request.targetLoad()
        || request.nowSeconds() < nextRepackSeconds
        || request.workers().stream()
            .anyMatch(slot -> !statistics.getWorker(slot.node()).isSettled())) {
      return placement;
    }
    nextRepackSeconds = request.nowSeconds() + REPACK_INTERVAL_SECONDS;

    Optional<List<Bin>> packing =
        new Packer(request.model(), request.tasks(), request.workers())
            .findBalancedPacking(request.workers().size());
    if (packing.isEmpty()) {
      return placement;
    }
    Placement repacked = placement.createCopy();
    PackingMapper.applyPacking(packing.get(), repacked);
    repacked = rebalanceTasks(repacked, request);
    boolean isBetter =
        repacked.predictPeakLoad() < REPACK_PEAK_FRACTION * peakLoad
            && repacked.getBins().stream().allMatch(bin -> bin.getFreeDiskBytes() >= 0);
    return isBetter ? repacked : placement;
  }

  /**
   * Local search overlooks the peers that a move adds for third workers, so its result is checked.
   */
  private static Placement rebalanceTasks(Placement placement, Request request) {
    new Balancer(placement).enforceDiskLimits();
    Placement balanced = placement.createCopy();
    new Balancer(balanced).balanceLoads(request.targetLoad());
    boolean isAcceptable =
        balanced.predictPeakLoad()
            <= Math.max(request.targetLoad(), placement.predictPeakLoad() + PEAK_LOAD_TOLERANCE);
    return isAcceptable ? balanced : placement;
  }

  private Map<TaskId, NodeId> getIntendedOwners(
      ClusterSnapshot snapshot, List<WorkerSlot> workers) {
    Set<NodeId> nodes = workers.stream().map(WorkerSlot::node).collect(Collectors.toSet());
    var owners = new HashMap<>(snapshot.placement());
    pendingMoves.forEach(
        (task, target) -> {
          if (nodes.contains(target)) {
            owners.put(task, target);
          }
        });
    return owners;
  }
}
