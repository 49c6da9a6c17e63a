package dev.ebb.planner.optimize;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.planner.ClusterSnapshot;
import dev.ebb.planner.Tuning;
import dev.ebb.planner.forecast.Forecast;
import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.LoadModel;
import dev.ebb.planner.model.Machine;
import dev.ebb.planner.model.Placement;
import dev.ebb.planner.model.TaskProfile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps the intended worker count and placement, and changes them when a candidate pays. */
public final class Optimizer {
  /**
   * The input of one round.
   *
   * @param present the running workers, with each task at its location
   * @param leadSeconds the time from requesting a worker until it helps
   * @param elapsedSeconds the time that the round's new measurements cover. With 0, only what must
   *     change does.
   */
  public record Problem(
      Placement present,
      Forecast forecast,
      ClusterSnapshot snapshot,
      int minCount,
      int maxCount,
      boolean mayScaleIn,
      double leadSeconds,
      double elapsedSeconds) {}

  /**
   * The outcome of one round.
   *
   * @param placement the active workers that stay, with the tasks that they should get
   * @param scaling the candidate that changed the count in this round, if any
   */
  public record Solution(int workerCount, Placement placement, @Nullable Candidate scaling) {}

  private record Move(NodeId source, NodeId target) {}

  // Separate, since a count that the provisioner cannot deliver must not keep tasks from moving.
  private final RegretLedger placementLedger = new RegretLedger();
  private final RegretLedger countLedger = new RegretLedger();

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
    Placement placement = restorePlacement(problem);
    Candidate scaling = null;
    if (problem.elapsedSeconds() > 0 && placement.countBins() > 0) {
      hasMeasurements = true;
      double rate = PlanningRates.chooseRateForMoves(placement, problem.forecast());
      placement = improvePlacement(placement.copyAtRate(rate), problem);
      scaling = selectScaling(placement, problem).orElse(null);
    }
    if (scaling != null) {
      if (scaling.action() == Action.SCALE_IN && placement.countBins() == workerCount) {
        placement = repackIfCheap(scaling.after());
      }
      workerCount = scaling.after().countBins() + (scaling.action() == Action.SWAP ? 1 : 0);
    }
    recordPendingMoves(placement);
    return new Solution(
        workerCount, placement.copyAtRate(problem.forecast().placementRate()), scaling);
  }

  /**
   * Returns the intended placement, after what must change: surplus workers leave, every task gets
   * an active worker, and every worker gets tasks.
   */
  private Placement restorePlacement(Problem problem) {
    Placement present = problem.present();
    List<Machine> machines =
        problem.snapshot().listActiveWorkers().stream()
            .map(slot -> Objects.requireNonNull(present.findBin(slot.node())).getMachine())
            .toList();
    Set<@Nullable NodeId> activeNodes = new HashSet<>();
    machines.forEach(machine -> activeNodes.add(machine.node()));
    LoadModel model = present.getModel().withRate(problem.forecast().placementRate());
    var placement =
        new Placement(
            model, present.getTasks(), machines, task -> findIntendedNode(task, activeNodes));
    if (machines.isEmpty()) {
      return placement;
    }
    Candidates.dropBins(
        placement, Math.max(0, machines.size() - workerCount), Candidates.EMPTIEST_FIRST);
    List<Bin> emptyBins =
        placement.getBins().stream().filter(bin -> bin.countTasks() == 0).toList();
    var packer = new Packer(placement);
    if (model.getRate() > 0) {
      new Balancer(placement).placeUnassignedTasks();
      emptyBins.forEach(packer::fillBin);
    } else if (emptyBins.isEmpty() || !hasMeasurements) {
      // A new leader does not know yet whether the cluster is idle.
      packer.spreadUnassignedTasks();
    } else {
      packer.spreadEvenly();
    }
    return placement;
  }

  /** A large scale-in moves most tasks anyway, so repacking then adds little to its price. */
  private static Placement repackIfCheap(Placement placement) {
    var repack = new Candidate(Action.REPACK, placement, Candidates.repackWorkers(placement));
    boolean isCheap = repack.computePrice(0) < Objective.priceMoves(placement);
    return isCheap && repack.computeSaving() > 0 ? repack.after() : placement;
  }

  private Placement improvePlacement(Placement original, Problem problem) {
    // No move lowers a load that all workers share, so only the excess over it may pay for one.
    LoadModel model = original.getModel();
    double sharedLoad = Math.clamp(original.predictMeanLoad(), model.getTargetLoad(), 1);
    Placement placement = original.copyWithModel(model.withTargetLoad(sharedLoad));
    Placement rebalanced = Candidates.rebalanceWorkers(placement);
    List<Candidate> candidates =
        List.of(
            new Candidate(Action.REBALANCE, placement, rebalanced),
            new Candidate(Action.REPACK, rebalanced, Candidates.repackWorkers(placement)));
    return placementLedger
        .selectCandidate(candidates, problem.elapsedSeconds(), problem.leadSeconds())
        .map(candidate -> candidate.after().copyWithModel(model))
        .orElse(original);
  }

  private Optional<Candidate> selectScaling(Placement placement, Problem problem) {
    if (problem.minCount() == problem.maxCount()) {
      return Optional.empty();
    }
    Placement extended = Candidates.addWorkers(placement, workerCount - placement.countBins());
    double rate = PlanningRates.chooseRateForCount(extended, problem.forecast());
    Placement planned = Candidates.rebalanceWorkers(extended.copyAtRate(rate));
    var candidates = new ArrayList<Candidate>();
    candidates.add(
        new Candidate(
            Action.SCALE_OUT, planned, Candidates.searchCount(planned, problem.maxCount())));
    // A request for a worker cannot be withdrawn.
    if (problem.mayScaleIn() && problem.snapshot().startingWorkerCount() == 0) {
      Placement busier =
          Candidates.rebalanceWorkers(planned.copyAtRate(Tuning.SCALE_IN_MARGIN * rate));
      candidates.add(
          new Candidate(
              Action.SCALE_IN, busier, Candidates.searchCount(busier, problem.minCount())));
      if (workerCount < problem.maxCount() && workerCount == placement.countBins()) {
        candidates.add(new Candidate(Action.SWAP, planned, Candidates.swapSlowestWorker(planned)));
      }
    }
    return countLedger.selectCandidate(candidates, problem.elapsedSeconds(), problem.leadSeconds());
  }

  private @Nullable NodeId findIntendedNode(TaskProfile task, Set<@Nullable NodeId> activeNodes) {
    Move move = pendingMoves.get(task.id());
    return move != null
            && move.source().equals(task.location())
            && activeNodes.contains(move.target())
        ? move.target()
        : task.location();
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
