package dev.ebb.planner.optimize;

import dev.ebb.cluster.NodeId;
import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
import dev.ebb.planner.estimate.Estimate;
import dev.ebb.planner.forecast.Forecast;
import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.Placement;
import java.util.Collection;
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

  /** The time for which a repacking has been worth its price. */
  private double repackSeconds;

  /** Returns {@code intended} with the moves that are due in this round. */
  Placement improvePlacement(Placement intended, Optimizer.Problem problem) {
    Placement placement = intended.copyNearTarget(intended.countBins());
    Placement relieved = relieveWorkers(placement, problem);
    return repackWorkers(relieved, problem).copyWithModel(intended.getModel());
  }

  private Placement relieveWorkers(Placement placement, Optimizer.Problem problem) {
    var regrets = new HashMap<NodeId, Double>();
    Placement result = placement;
    for (NodeId node : listOverloadedWorkers(placement, problem)) {
      Placement relieved = result.copy();
      new Balancer(relieved).unloadBin(Objects.requireNonNull(relieved.findBin(node)));
      double saving = Objective.sumRisks(result) - Objective.sumRisks(relieved);
      if (saving > 0) {
        double price = MovePrices.priceMoves(relieved) - MovePrices.priceMoves(result);
        // An overload that only a higher rate would cause can wait, unless moves would cause it.
        double minSeconds =
            price <= 0 || isUrgent(node, problem)
                ? Tuning.TRANSIENT_SECONDS
                : Tuning.PAYBACK_SECONDS;
        double seconds = problem.elapsedSeconds();
        double regret =
            reliefRegrets.getOrDefault(node, 0.0)
                    * Numerics.computeDecay(seconds, Tuning.HALF_LIFE_SECONDS)
                + seconds * Math.min(price > 0 ? saving / price : 1, 1 / minSeconds);
        if (regret >= 1) {
          result = relieved;
        } else {
          regrets.put(node, regret);
        }
      }
    }
    reliefRegrets = regrets;
    return result;
  }

  /** Returns the busiest of the workers above the target whose latest reports confirm that. */
  private static List<NodeId> listOverloadedWorkers(
      Placement placement, Optimizer.Problem problem) {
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
  private static boolean isConfirmed(Bin bin, Optimizer.Problem problem) {
    NodeId node = Objects.requireNonNull(bin.getMachine().node());
    double load = getMeasuredLoad(node, problem);
    // The workers that are starting will take tasks from the busiest ones.
    if (problem.snapshot().startingWorkerCount() > 0) {
      return load > Tuning.MAX_LOAD;
    }
    Placement present = problem.present();
    double predictedLoad = present.predictLoad(Objects.requireNonNull(present.findBin(node)));
    return load
        > Math.min(present.getModel().getTargetLoad(), predictedLoad - 2 * Tuning.LOAD_TOLERANCE);
  }

  private static boolean isUrgent(NodeId node, Optimizer.Problem problem) {
    return getMeasuredLoad(node, problem) > problem.present().getModel().getTargetLoad()
        || problem.forecast().trend() == Forecast.Trend.RISING;
  }

  private static double getMeasuredLoad(NodeId node, Optimizer.Problem problem) {
    Estimate.Measurement measurement = problem.measurements().get(node);
    return measurement == null ? 0 : measurement.load();
  }

  /**
   * Returns whether moves would only shift the queues: in a bulk load, which saturates any
   * placement, or while most workers are saturated and none has room.
   */
  private static boolean isSaturated(Optimizer.Problem problem) {
    Placement present = problem.present();
    Collection<Estimate.Measurement> measurements = problem.measurements().values();
    long saturatedCount = countSaturatedWorkers(problem);
    boolean isBulkLoad =
        IntStream.range(0, present.getModel().getChains().size()).anyMatch(present::isUnused);
    boolean hasRoom =
        2 * saturatedCount <= measurements.size()
            || measurements.stream()
                .anyMatch(each -> each.load() < present.getModel().getTargetLoad());
    return saturatedCount > 1 && (isBulkLoad || !hasRoom);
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
    ToDoubleFunction<Placement> toGain =
        result -> {
          double riskSaving = risk - Objective.sumRisks(result);
          double hostSaving =
              Tuning.SURPLUS_HOST_PRICE
                  * (placement.countSurplusHosts() - result.countSurplusHosts());
          return Tuning.STRUCTURE_PAYBACK_SECONDS * (hostSaving + Math.min(0, riskSaving))
              + Tuning.PAYBACK_SECONDS
                  * Math.clamp(riskSaving, 0, Tuning.MAX_REPACK_SAVING * placement.countBins())
              - (MovePrices.priceMoves(result) - MovePrices.priceMoves(placement));
        };
    return Stream.of(Candidates.removeSurplusHost(placement), Candidates.repackWorkers(placement))
        .max(Comparator.comparingDouble(toGain))
        .filter(result -> toGain.applyAsDouble(result) > 0);
  }
}
