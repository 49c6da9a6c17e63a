package dev.ebb.planner.optimize;

import dev.ebb.cluster.NodeId;
import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
import dev.ebb.planner.estimate.Estimate;
import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.ChainProfile;
import dev.ebb.planner.model.Placement;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides on the moves that no change of the count requires. Each is made once its gain has lasted
 * long enough to have paid for it. Earlier gains fade, so a small one never does.
 */
final class Rebalancer {
  /** For each overloaded worker, the fraction of its relief's price that the overload has cost. */
  private Map<NodeId, Double> reliefRegrets = Map.of();

  /** For each relieved worker, the time after its moves until its reports show their effect. */
  private final Map<NodeId, Double> pauseSecondsByNode = new HashMap<>();

  /** For each worker, the time for which its load has been high enough to make outputs late. */
  private Map<NodeId, Double> busySecondsByNode = Map.of();

  /** Each worker's mean load in the last few seconds. */
  private final Map<NodeId, Double> recentLoads = new HashMap<>();

  private double secondsSinceBulkLoad = Double.POSITIVE_INFINITY;

  /** The time for which a repacking has been worth its price. */
  private double repackSeconds;

  /** Returns {@code intended} with the moves that are due in this round. */
  Placement improvePlacement(Placement intended, Optimizer.Problem problem) {
    addRound(intended, problem);
    Placement placement = intended.copyNearTarget(intended.countBins());
    Placement relieved = relieveWorkers(placement, problem);
    return repackWorkers(relieved, problem).copyWithModel(intended.getModel());
  }

  private void addRound(Placement intended, Optimizer.Problem problem) {
    double elapsedSeconds = problem.elapsedSeconds();
    secondsSinceBulkLoad = isBulkLoad(problem) ? 0 : secondsSinceBulkLoad + elapsedSeconds;
    pauseSecondsByNode.replaceAll(
        (node, seconds) ->
            hasLeavingTasks(node, intended, problem) ? seconds : seconds - elapsedSeconds);
    pauseSecondsByNode.values().removeIf(seconds -> seconds <= 0);
    var busySeconds = new HashMap<NodeId, Double>();
    double decay = Numerics.computeDecay(elapsedSeconds, Tuning.TRANSIENT_SECONDS / 2);
    recentLoads.keySet().retainAll(problem.measurements().keySet());
    problem
        .measurements()
        .forEach(
            (node, measurement) -> {
              recentLoads.merge(
                  node,
                  measurement.load(),
                  (mean, load) -> Numerics.interpolate(load, mean, decay));
              if (measurement.load() > Tuning.MAX_TARGET_LOAD + Tuning.LOAD_TOLERANCE) {
                busySeconds.put(node, busySecondsByNode.getOrDefault(node, 0.0) + elapsedSeconds);
              }
            });
    busySecondsByNode = busySeconds;
  }

  private static boolean hasLeavingTasks(
      NodeId node, Placement intended, Optimizer.Problem problem) {
    Bin bin = intended.findBin(node);
    return bin != null
        && intended.getTasks().stream()
            .filter(task -> node.equals(problem.snapshot().placement().get(task.id())))
            .anyMatch(task -> !bin.equals(intended.findBin(task)));
  }

  /** When many workers slow down together, their estimates lag and show room that they lack. */
  private boolean hasRoom(Bin bin, Optimizer.Problem problem) {
    return recentLoads.getOrDefault(bin.getMachine().node(), 0.0)
        < problem.present().getModel().getTargetLoad() + 2 * Tuning.LOAD_TOLERANCE;
  }

  private boolean isLate(NodeId node) {
    return Math.round(busySecondsByNode.getOrDefault(node, 0.0)) > Tuning.TRANSIENT_SECONDS;
  }

  private Placement relieveWorkers(Placement placement, Optimizer.Problem problem) {
    // A worker that receives large batches has idle seconds even while it is overloaded.
    var regrets = new HashMap<>(reliefRegrets);
    double decay = Numerics.computeDecay(problem.elapsedSeconds(), Tuning.TRANSIENT_SECONDS);
    regrets.replaceAll((_, regret) -> decay * regret);
    regrets.keySet().retainAll(problem.measurements().keySet());
    Placement result = placement;
    for (NodeId node : listOverloadedWorkers(placement, problem)) {
      Placement relieved = result.copy();
      new Balancer(relieved, bin -> hasRoom(bin, problem))
          .unloadBin(Objects.requireNonNull(relieved.findBin(node)), Tuning.MAX_RELIEF_FRACTION);
      double saving = Objective.sumRisks(result) - Objective.sumRisks(relieved);
      if (saving > 0) {
        double price = MovePrices.priceMoves(relieved) - MovePrices.priceMoves(result);
        double seconds = problem.elapsedSeconds();
        double regret =
            reliefRegrets.getOrDefault(node, 0.0)
                    * Numerics.computeDecay(seconds, Tuning.HALF_LIFE_SECONDS)
                + seconds
                    * Math.min(
                        price > 0 ? saving / price : 1, 1 / getMinSeconds(node, price, problem));
        if (regret >= 1 && !pauseSecondsByNode.containsKey(node)) {
          result = relieved;
          regrets.remove(node);
          pauseSecondsByNode.put(node, Tuning.TRANSIENT_SECONDS);
        } else {
          regrets.put(node, regret);
        }
      }
    }
    reliefRegrets = regrets;
    return result;
  }

  /** Returns the busiest of the workers above the target whose latest reports confirm that. */
  private List<NodeId> listOverloadedWorkers(Placement placement, Optimizer.Problem problem) {
    if (isSaturated(problem)) {
      return List.of();
    }
    return placement.getBins().stream()
        .filter(bin -> bin.countTasks() > 1)
        .filter(bin -> Objective.computeUse(placement, bin) > placement.getModel().getTargetLoad())
        .filter(bin -> Objective.getPricedStorageUse(bin) > 0 || isConfirmed(bin, problem))
        .sorted(Comparator.comparingDouble(bin -> -Objective.computeUse(placement, bin)))
        .limit(Tuning.SEARCH_SAMPLE_SIZE)
        .map(bin -> Objects.requireNonNull(bin.getMachine().node()))
        .toList();
  }

  /** After a stall, the estimate of a machine stays poor for longer than the machine does. */
  private boolean isConfirmed(Bin bin, Optimizer.Problem problem) {
    NodeId node = Objects.requireNonNull(bin.getMachine().node());
    double load = problem.getMeasuredLoad(node);
    // The workers that are starting will take tasks from the busiest ones.
    if (problem.snapshot().startingWorkerCount() > 0) {
      return load > Tuning.MAX_LOAD || isLate(node);
    }
    Placement present = problem.present();
    double predictedLoad = present.predictLoad(Objects.requireNonNull(present.findBin(node)));
    return load
        > Math.min(present.getModel().getTargetLoad(), predictedLoad - 2 * Tuning.LOAD_TOLERANCE);
  }

  /** Returns how long the overload of {@code node} must last before moves for {@code price}. */
  private double getMinSeconds(NodeId node, double price, Optimizer.Problem problem) {
    if (problem.getMeasuredLoad(node) > problem.present().getModel().getTargetLoad()) {
      return isLate(node) ? problem.elapsedSeconds() : Tuning.TRANSIENT_SECONDS;
    }
    // One that only a higher rate would cause can wait, unless that rate or moves are coming.
    return price <= 0 || problem.forecast().isRising()
        ? Tuning.TRANSIENT_SECONDS
        : Tuning.PAYBACK_SECONDS;
  }

  /** Returns whether moves would only shift the queues, since no worker would keep its room. */
  private boolean isSaturated(Optimizer.Problem problem) {
    double targetLoad = problem.present().getModel().getTargetLoad();
    return secondsSinceBulkLoad < Tuning.WARM_UP_SECONDS
        || (2 * countSaturatedWorkers(problem) > problem.measurements().size()
            && problem.measurements().values().stream()
                .allMatch(each -> each.load() >= targetLoad));
  }

  /** A producer without a limit keeps any placement busy, and a load sends no records on. */
  private static boolean isBulkLoad(Optimizer.Problem problem) {
    Placement present = problem.present();
    List<ChainProfile> chains = present.getModel().getChains();
    double medianLoad =
        Numerics.computeMedian(
            problem.measurements().values().stream().mapToDouble(Estimate.Measurement::load));
    return countSaturatedWorkers(problem) > 0
        && medianLoad > present.getModel().getTargetLoad()
        && IntStream.range(0, chains.size())
            .anyMatch(
                chain -> present.isUnused(chain) && !chains.get(chain).descriptor().isSource());
  }

  private static long countSaturatedWorkers(Optimizer.Problem problem) {
    return problem.measurements().values().stream()
        .filter(Estimate.Measurement::isSaturated)
        .count();
  }

  /** Takes one chain off one worker, or divides the workers among the chains again. */
  private Placement repackWorkers(Placement placement, Optimizer.Problem problem) {
    Optional<Placement> best =
        problem.snapshot().startingWorkerCount() == 0
                && !problem.forecast().isRising()
                && placement.isWorkKnown()
                && (placement.countSurplusHosts() > 0
                    || (Objective.hasOverloadedBin(placement) && !isSaturated(problem)))
            ? findGainfulRepacking(placement, problem)
            : Optional.empty();
    repackSeconds = best.isPresent() ? repackSeconds + problem.elapsedSeconds() : 0;
    if (repackSeconds < Tuning.REPACK_SECONDS) {
      return placement;
    }
    repackSeconds = 0;
    return best.orElseThrow();
  }

  private static Optional<Placement> findGainfulRepacking(
      Placement placement, Optimizer.Problem problem) {
    // What single moves can gain is no reason to repack, unless they leave workers saturated.
    double risk =
        Objective.sumRisks(
            countSaturatedWorkers(problem) > 1
                ? placement
                : Candidates.rebalanceWorkers(placement));
    // Idle workers absorb moves more easily, so the night is the time to repack.
    Placement present = problem.present();
    double loadFraction = present.predictMeanLoad() / present.getModel().getTargetLoad();
    double priceFactor = Math.clamp(4 * loadFraction - 1.5, 0.5, 2.5);
    ToDoubleFunction<Placement> toGain =
        result -> {
          double riskSaving = risk - Objective.sumRisks(result);
          double hostSaving =
              Tuning.SURPLUS_HOST_PRICE
                  * (placement.countSurplusHosts() - result.countSurplusHosts());
          return Tuning.STRUCTURE_PAYBACK_SECONDS * (hostSaving + Math.min(0, riskSaving))
              + Tuning.PAYBACK_SECONDS
                  * Math.clamp(riskSaving, 0, Tuning.MAX_REPACK_SAVING * placement.countBins())
              - priceFactor * (MovePrices.priceMoves(result) - MovePrices.priceMoves(placement));
        };
    return Stream.of(Candidates.removeSurplusHost(placement), Candidates.repackWorkers(placement))
        .max(Comparator.comparingDouble(toGain))
        .filter(result -> toGain.applyAsDouble(result) > 0);
  }
}
