package dev.ebb.planner.optimize;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.planner.ClusterSnapshot;
import dev.ebb.planner.WorkerSlot;
import dev.ebb.planner.estimate.Estimate;
import dev.ebb.planner.forecast.BurstForecaster;
import dev.ebb.planner.forecast.Forecast;
import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.Placement;
import dev.ebb.planner.model.TaskProfile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps the intended worker count and placement, and changes them when a candidate pays. */
public final class Optimizer {
  /**
   * The input of one round.
   *
   * @param present the running workers, with each task at its location
   * @param measurements the latest of each worker that has reported
   * @param isCompiling whether the measured costs will still fall
   * @param isOverloaded whether work that can be divided saturates a worker
   * @param hasBeenLate whether outputs have lately been late for lack of CPU time
   * @param leadSeconds the time from requesting a worker until it helps
   * @param elapsedSeconds the time that the round's new measurements cover. With 0, only what must
   *     change does.
   */
  public record Problem(
      Placement present,
      Map<NodeId, Estimate.Measurement> measurements,
      Forecast forecast,
      BurstForecaster.Outlook bursts,
      ClusterSnapshot snapshot,
      int minCount,
      int maxCount,
      boolean mayScaleIn,
      boolean isCompiling,
      boolean isOverloaded,
      boolean hasBeenLate,
      double leadSeconds,
      double elapsedSeconds) {
    /** Returns the latest load of {@code node}, or 0 if it has not reported. */
    double getMeasuredLoad(@Nullable NodeId node) {
      Estimate.Measurement measurement = node == null ? null : measurements.get(node);
      return measurement == null ? 0 : measurement.load();
    }
  }

  /**
   * The outcome of one round.
   *
   * @param placement the active workers that stay, with the tasks that they should get
   * @param scaling the candidate that changed the count in this round, if any
   */
  public record Solution(int workerCount, Placement placement, @Nullable Candidate scaling) {}

  /** {@code isDrain} is whether the reason for the move is that {@code source} is released. */
  private record Move(NodeId source, NodeId target, boolean isDrain) {}

  private final Rebalancer rebalancer = new Rebalancer();
  private final CountController countController = new CountController();

  /** The moves that are intended and have not ended. */
  private final Map<TaskId, Move> pendingMoves = new HashMap<>();

  /** The workers that the latest plan releases, and that have not started to drain. */
  private List<NodeId> releasedNodes = List.of();

  /** Whether the latest change of the count added a worker that is to replace a slow one. */
  private boolean isSwapping;

  private boolean hasMeasurements;
  private int workerCount;

  public Solution solveProblem(Problem problem) {
    ClusterSnapshot snapshot = problem.snapshot();
    if (!hasMeasurements) {
      workerCount =
          Math.max(
              workerCount, snapshot.listActiveWorkers().size() + snapshot.startingWorkerCount());
    }
    if (isSwapping && snapshot.listActiveWorkers().size() >= workerCount) {
      isSwapping = false;
      workerCount--;
    }
    workerCount = Math.clamp(workerCount, problem.minCount(), problem.maxCount());
    Placement placement = restorePlacement(problem);
    if (placement.countBins() == 0) {
      return new Solution(workerCount, placement, null);
    }
    placement = fillNewWorkers(assignAllTasks(placement), problem);
    Candidate scaling = null;
    if (problem.elapsedSeconds() > 0) {
      hasMeasurements = true;
      // The forecast takes seconds to show that the traffic has ended.
      boolean hasRateDropped =
          2 * problem.present().getModel().getRate() < problem.forecast().currentRate();
      if (!hasRateDropped && (!problem.isCompiling() || Objective.hasOverloadedBin(placement))) {
        placement = improvePlacement(placement, problem);
      }
      scaling = countController.selectScaling(problem, workerCount, placement).orElse(null);
    }
    if (scaling != null) {
      isSwapping = scaling.action() == Action.SWAP;
      workerCount = scaling.after().countBins() + (isSwapping ? 1 : 0);
      if (workerCount < placement.countBins()) {
        placement = scaling.after().copyWithModel(placement.getModel());
      }
    }
    recordPlacement(placement, snapshot);
    return new Solution(workerCount, placement, scaling);
  }

  /** Returns the workers that stay, with the tasks that the earlier rounds intended for them. */
  private Placement restorePlacement(Problem problem) {
    Placement placement = problem.present().copyAtRate(problem.forecast().placementRate());
    for (WorkerSlot slot : problem.snapshot().workers()) {
      if (slot.isDraining()) {
        placement.removeBin(Objects.requireNonNull(placement.findBin(slot.node())));
      }
    }
    for (NodeId node : releasedNodes) {
      Bin bin = placement.findBin(node);
      if (bin != null && placement.countBins() > workerCount) {
        placement.removeBin(bin);
      }
    }
    for (TaskProfile task : placement.getTasks()) {
      Move move = pendingMoves.get(task.id());
      boolean isPending =
          move != null
              && move.source().equals(task.location())
              && !(move.isDrain() && placement.findBin(move.source()) != null);
      Bin target = move != null && isPending ? placement.findBin(move.target()) : null;
      if (target != null) {
        placement.assignTask(task, target);
      }
    }
    return placement;
  }

  /** Returns {@code placement} with at most the intended count, and a worker for every task. */
  private Placement assignAllTasks(Placement placement) {
    if (placement.countBins() > workerCount
        || placement.listUnassignedTasks().stream().anyMatch(task -> task.location() != null)) {
      return Releaser.releaseBins(placement, Math.min(workerCount, placement.countBins()));
    }
    // After a failure, all workers share the recovery, and no other task moves.
    if (placement.isWorkKnown()) {
      new Balancer(placement).placeUnassignedTasks();
    } else {
      EvenSpread.spreadUnassignedTasks(placement);
    }
    return placement;
  }

  /**
   * Gives the workers without tasks their final share. The tasks for those that are still starting
   * stay where they are, so that none moves from one new worker to the next, unless they are late
   * there.
   */
  private Placement fillNewWorkers(Placement placement, Problem problem) {
    if (!hasMeasurements || placement.getBins().stream().noneMatch(Bin::isEmpty)) {
      return placement;
    }
    int startingCount = problem.isOverloaded() ? 0 : problem.snapshot().startingWorkerCount();
    int finalCount = Math.min(workerCount, placement.countBins() + startingCount);
    Placement filled =
        Candidates.fillWorkers(placement.copyAtRate(problem.forecast().keptRate()), finalCount, 0);
    for (Bin bin : filled.getBins()) {
      Bin target = placement.findBin(bin.getMachine().node());
      if (target != null && target.isEmpty()) {
        bin.listTasks().forEach(task -> placement.assignTask(task, target));
      }
    }
    return placement;
  }

  private Placement improvePlacement(Placement intended, Problem problem) {
    if (problem.bursts().isInProgress()) {
      return intended;
    }
    // Saturated workers do not show how the timers are divided, so they are taken to be even.
    if (problem.bursts().areTimersDue() && !problem.isOverloaded()) {
      Placement even = intended.copy();
      EvenSpread.spreadAllTasks(even);
      if (!Objective.hasOverloadedBin(even)) {
        return even;
      }
    }
    return rebalancer.improvePlacement(intended, problem);
  }

  private void recordPlacement(Placement placement, ClusterSnapshot snapshot) {
    releasedNodes =
        snapshot.listActiveWorkers().stream()
            .map(WorkerSlot::node)
            .filter(node -> placement.findBin(node) == null)
            .toList();
    pendingMoves.clear();
    for (Bin bin : placement.getBins()) {
      for (TaskProfile task : bin.listTasks()) {
        // A migration in progress stays pending, so that it is repeated after an abort.
        NodeId source =
            task.isLocatedOn(bin) ? snapshot.placement().get(task.id()) : task.location();
        NodeId target = Objects.requireNonNull(bin.getMachine().node());
        if (source != null && !source.equals(target)) {
          pendingMoves.put(task.id(), new Move(source, target, placement.findBin(source) == null));
        }
      }
    }
  }
}
