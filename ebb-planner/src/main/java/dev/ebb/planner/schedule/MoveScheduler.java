package dev.ebb.planner.schedule;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.planner.ClusterSnapshot;
import dev.ebb.planner.Tuning;
import dev.ebb.planner.estimate.Estimate;
import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.Placement;
import dev.ebb.planner.model.TaskProfile;
import dev.ebb.planner.optimize.Objective;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Paces the moves to each worker. A task that has just moved runs cold code and reads its files
 * remotely, so a worker takes further tasks only while that leaves it room.
 */
public final class MoveScheduler {
  private record Move(int taskIndex, NodeId target, double warmUpLoad) {}

  /** The extra load of the tasks that have recently moved to each worker. */
  private final Map<NodeId, Double> warmUpLoads = new HashMap<>();

  /** For each new worker, the remaining time in which its compiler gets a reserve. */
  private final Map<NodeId, Double> coldSeconds = new HashMap<>();

  /** The moves of the previous plan. The coordinator may not have started them all. */
  private final List<Move> releasedMoves = new ArrayList<>();

  /** Returns every task's worker after the next moves toward {@code intended}. */
  public SortedMap<TaskId, NodeId> scheduleMoves(
      Estimate estimate, ClusterSnapshot snapshot, Placement intended, double elapsedSeconds) {
    var owners = new TreeMap<TaskId, NodeId>();
    if (intended.countBins() == 0) {
      return owners;
    }
    Placement next = estimate.placement().copyAtRate(intended.getModel().getRate());
    updateWarmUpLoads(next, elapsedSeconds);
    updateColdWorkers(estimate, snapshot, elapsedSeconds);
    // Outputs are late until a backlog is cleared, which even a saturated target helps to do.
    boolean hasBacklog = estimate.demand() != null && estimate.demand().backlogRecords() > 0;
    var extraLoads = new HashMap<>(warmUpLoads);
    // The work that stays on each worker until its target has warmed up.
    var departingWork = new HashMap<NodeId, Double>();
    BiConsumer<TaskProfile, NodeId> recordDeparture =
        (task, target) -> {
          NodeId owner = snapshot.placement().get(task.id());
          if (owner != null && estimate.isWarmingUp(target)) {
            departingWork.merge(owner, next.getModel().computeWork(task), Double::sum);
          }
        };
    for (TaskProfile task : next.getTasks()) {
      NodeId target = snapshot.migrations().get(task.id());
      if (target != null) {
        recordDeparture.accept(task, target);
      }
    }
    for (TaskProfile task : listMovingTasks(next, intended)) {
      Bin intendedBin = Objects.requireNonNull(intended.findBin(task));
      NodeId node = getNode(intendedBin);
      Bin target = Objects.requireNonNull(next.findBin(node));
      double sourceLoad = predictSourceLoad(next, task);
      double extraLoad = extraLoads.getOrDefault(node, 0.0);
      double warmUpLoad = Objective.predictWarmUpLoad(next.getModel(), task, target);
      double waitingWork = departingWork.getOrDefault(node, 0.0);
      double lastingLoad =
          next.predictLoad(target)
              + (next.getModel().computeWork(task) + waitingWork) / target.getMachine().speed();
      double loadLimit = Math.max(computeLoadLimit(intended, intendedBin), sourceLoad);
      double compilerLoad =
          coldSeconds.containsKey(node) && !hasBacklog ? estimate.predictCompilerLoad(target) : 0;
      double peakLoad =
          lastingLoad * estimate.computeSlowdown(target) + extraLoad + warmUpLoad + compilerLoad;
      // Some target always has no more work than intended, so every sequence of moves ends.
      boolean isSettled =
          extraLoad < Tuning.LOAD_TOLERANCE / 2
              && target.getWork() + waitingWork <= intendedBin.getWork();
      boolean hasRoom = isSettled || peakLoad <= loadLimit;
      // Moves that wait for a new worker's warm-up keep their source from making others. A
      // saturated source ends the warm-up.
      boolean wouldBlockSource = estimate.isWarmingUp(node) && !target.isEmpty() && sourceLoad < 1;
      if (hasRoom && !wouldBlockSource) {
        next.assignTask(task, target);
        recordDeparture.accept(task, node);
        extraLoads.put(node, extraLoad + warmUpLoad);
        releasedMoves.add(new Move(task.index(), node, warmUpLoad));
      }
    }
    next.getBins()
        .forEach(bin -> bin.listTasks().forEach(task -> owners.put(task.id(), getNode(bin))));
    return owners;
  }

  /**
   * Returns the tasks that are not on their intended workers, from the busiest sources first. Sinks
   * come first, as in a packing, since a worker's first task decides its chain in the next one.
   */
  private static List<TaskProfile> listMovingTasks(Placement present, Placement intended) {
    return intended.getBins().stream()
        .flatMap(bin -> bin.listTasks().stream().filter(task -> !task.isLocatedOn(bin)))
        .sorted(
            Comparator.<TaskProfile>comparingDouble(task -> predictSourceLoad(present, task))
                .reversed()
                .thenComparing(TaskProfile::id, Comparator.reverseOrder()))
        .toList();
  }

  private static double predictSourceLoad(Placement present, TaskProfile task) {
    Bin source = present.findBin(task);
    return source == null ? Double.POSITIVE_INFINITY : present.predictLoad(source);
  }

  /**
   * A warm-up is short, so it may exceed the load that {@code bin} is meant to have. Waiting gives
   * a worker that will be saturated no room.
   */
  private static double computeLoadLimit(Placement intended, Bin bin) {
    double load = intended.predictLoad(bin);
    return load < 1
        ? Math.max(intended.getModel().getTargetLoad(), load) + 2 * Tuning.LOAD_TOLERANCE
        : Double.POSITIVE_INFINITY;
  }

  private void updateWarmUpLoads(Placement present, double elapsedSeconds) {
    double decay = StrictMath.exp(-elapsedSeconds / Tuning.MOVE_SECONDS);
    warmUpLoads.keySet().removeIf(node -> present.findBin(node) == null);
    warmUpLoads.replaceAll((_, load) -> decay * load);
    for (Move move : releasedMoves) {
      if (move.target().equals(present.getTasks().get(move.taskIndex()).location())) {
        warmUpLoads.merge(move.target(), move.warmUpLoad(), Double::sum);
      }
    }
    releasedMoves.clear();
  }

  private void updateColdWorkers(
      Estimate estimate, ClusterSnapshot snapshot, double elapsedSeconds) {
    coldSeconds.replaceAll((_, seconds) -> seconds - elapsedSeconds);
    coldSeconds.values().removeIf(seconds -> seconds <= 0);
    snapshot.workers().stream()
        .filter(slot -> estimate.isWarmingUp(slot.node()))
        .forEach(slot -> coldSeconds.put(slot.node(), Tuning.WARM_UP_SECONDS));
  }

  private static NodeId getNode(Bin bin) {
    return Objects.requireNonNull(bin.getMachine().node());
  }
}
