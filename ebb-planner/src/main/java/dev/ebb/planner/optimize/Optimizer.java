package dev.ebb.planner.optimize;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.planner.ClusterSnapshot;
import dev.ebb.planner.WorkerSlot;
import dev.ebb.planner.forecast.BurstForecaster;
import dev.ebb.planner.forecast.Forecast;
import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.Placement;
import dev.ebb.planner.model.TaskProfile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps the intended worker count and placement, and changes them when a candidate pays. */
public final class Optimizer {
  /**
   * The input of one round.
   *
   * @param present the running workers, with each task at its location
   * @param isCompiling whether the measured costs will still fall
   * @param isOverloaded whether work that can be divided saturates a worker
   * @param leadSeconds the time from requesting a worker until it helps
   * @param elapsedSeconds the time that the round's new measurements cover. With 0, only what must
   *     change does.
   */
  public record Problem(
      Placement present,
      Forecast forecast,
      BurstForecaster.Outlook bursts,
      ClusterSnapshot snapshot,
      int minCount,
      int maxCount,
      boolean mayScaleIn,
      boolean isCompiling,
      boolean isOverloaded,
      double leadSeconds,
      double elapsedSeconds) {
    /** Returns whether a worker that an earlier round has released still has tasks. */
    boolean isDraining() {
      return snapshot.workers().stream()
          .anyMatch(slot -> slot.isDraining() && snapshot.placement().containsValue(slot.node()));
    }
  }

  /**
   * The outcome of one round.
   *
   * @param placement the active workers that stay, with the tasks that they should get
   * @param scaling the candidate that changed the count in this round, if any
   */
  public record Solution(int workerCount, Placement placement, @Nullable Candidate scaling) {}

  private record Move(NodeId source, NodeId target) {}

  private final RegretLedger placementLedger = new RegretLedger();
  private final CountController countController = new CountController();

  /** The moves that are intended and have not started. */
  private final Map<TaskId, Move> pendingMoves = new HashMap<>();

  private boolean hasMeasurements;
  private int workerCount;

  public Solution solveProblem(Problem problem) {
    ClusterSnapshot snapshot = problem.snapshot();
    if (!hasMeasurements) {
      workerCount =
          Math.max(
              workerCount, snapshot.listActiveWorkers().size() + snapshot.startingWorkerCount());
    }
    workerCount = Math.clamp(workerCount, problem.minCount(), problem.maxCount());
    Placement located = locateTasks(problem);
    if (located.countBins() == 0) {
      return new Solution(workerCount, located, null);
    }
    Placement placement = restorePlacement(located);
    Candidate scaling = null;
    if (problem.elapsedSeconds() > 0) {
      hasMeasurements = true;
      // The forecast takes seconds to show that the traffic has ended.
      boolean hasRateDropped =
          2 * problem.present().getModel().getRate() < problem.forecast().currentRate();
      if (!hasRateDropped && (!problem.isCompiling() || Objective.hasOverloadedBin(placement))) {
        placement = improvePlacement(placement, problem);
      }
      scaling =
          countController.selectScaling(problem, workerCount, located, placement).orElse(null);
    }
    if (scaling != null) {
      workerCount = scaling.after().countBins() + (scaling.action() == Action.SWAP ? 1 : 0);
      if (workerCount < placement.countBins()) {
        placement = scaling.after().copyWithModel(placement.getModel());
      }
    }
    recordPendingMoves(placement);
    return new Solution(workerCount, placement, scaling);
  }

  /** Returns the active workers up to the intended count, with the tasks that are located there. */
  private Placement locateTasks(Problem problem) {
    Placement located = problem.present().copyAtRate(problem.forecast().placementRate());
    problem.snapshot().workers().stream()
        .filter(WorkerSlot::isDraining)
        .forEach(slot -> located.removeBin(Objects.requireNonNull(located.findBin(slot.node()))));
    Candidates.setBinCount(located, Math.min(located.countBins(), workerCount));
    return located;
  }

  /**
   * Returns the intended placement, in which every task has a worker and every worker has tasks.
   */
  private Placement restorePlacement(Placement located) {
    Placement placement = located.copy();
    for (TaskProfile task : placement.getTasks()) {
      Move move = pendingMoves.get(task.id());
      Bin target =
          move != null && move.source().equals(task.location())
              ? placement.findBin(move.target())
              : null;
      if (target != null) {
        placement.assignTask(task, target);
      }
    }
    boolean hasWorkerSetChanged =
        placement.getBins().stream().anyMatch(Bin::isEmpty)
            || placement.listUnassignedTasks().stream().anyMatch(task -> task.location() != null);
    if (hasMeasurements && hasWorkerSetChanged) {
      return Candidates.packWorkers(located, located.countBins());
    }
    // After a failure, all workers share the recovery, and no other task moves.
    if (placement.isWorkKnown()) {
      new Balancer(placement).placeUnassignedTasks();
    } else {
      EvenSpread.spreadUnassignedTasks(placement);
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
    Placement placement = intended.copyNearTarget();
    Placement rebalanced = Candidates.rebalanceWorkers(placement);
    var candidates = new ArrayList<Candidate>();
    candidates.add(new Candidate(Action.REBALANCE, placement, rebalanced));
    // The arrival of a worker repacks the tasks anyway.
    if (problem.snapshot().startingWorkerCount() == 0
        && (rebalanced.countSurplusHosts() > 0 || Objective.hasOverloadedBin(rebalanced))) {
      Placement packed = Candidates.packWorkers(placement, placement.countBins());
      candidates.add(new Candidate(Action.REPACK, rebalanced, packed));
    }
    return placementLedger
        .selectCandidate(candidates, problem.elapsedSeconds(), problem.leadSeconds())
        .map(candidate -> candidate.after().copyWithModel(intended.getModel()))
        .orElse(intended);
  }

  private void recordPendingMoves(Placement placement) {
    pendingMoves.clear();
    for (Bin bin : placement.getBins()) {
      for (TaskProfile task : bin.listTasks()) {
        if (task.location() != null && !task.isLocatedOn(bin)) {
          pendingMoves.put(
              task.id(),
              new Move(task.location(), Objects.requireNonNull(bin.getMachine().node())));
        }
      }
    }
  }
}
