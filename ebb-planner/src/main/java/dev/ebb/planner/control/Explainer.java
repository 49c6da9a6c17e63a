package dev.ebb.planner.control;

import dev.ebb.cluster.NodeId;
import dev.ebb.planner.CapacityEstimate;
import dev.ebb.planner.CostTerm;
import dev.ebb.planner.Explanation;
import dev.ebb.planner.ScalingPolicy;
import dev.ebb.planner.Tuning;
import dev.ebb.planner.estimate.Demand;
import dev.ebb.planner.estimate.Estimate;
import dev.ebb.planner.forecast.Forecast;
import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.ChainProfile;
import dev.ebb.planner.model.LoadModel;
import dev.ebb.planner.model.Placement;
import dev.ebb.planner.model.TaskProfile;
import dev.ebb.planner.optimize.Candidate;
import dev.ebb.planner.optimize.Candidates;
import dev.ebb.planner.optimize.Optimizer;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Describes the planner's decisions for operators. */
final class Explainer {
  private String scalingReason = "";
  private int scaledCount;

  /** Returns why the plan has its worker count. */
  String describeCount(
      Optimizer.Solution solution,
      Estimate estimate,
      Forecast forecast,
      ScalingPolicy policy,
      boolean isInformed) {
    int count = solution.workerCount();
    if (solution.scaling() != null) {
      scalingReason = describeScaling(solution.scaling(), estimate, forecast);
      scaledCount = count;
      return scalingReason;
    }
    if (!isInformed) {
      return policy.minWorkers() == policy.maxWorkers()
          ? "the count is fixed"
          : "waiting for reports";
    }
    int requiredCount =
        countRequiredWorkers(solution.placement().copyAtRate(forecast.sizingRate()));
    String need =
        String.format(
            Locale.ROOT,
            "%,.0f records/s%s%s need about %s at the target load of %d%%",
            forecast.sizingRate(),
            forecast.cause().equals(Forecast.TASK_LIMIT) ? " (" + Forecast.TASK_LIMIT + ")" : "",
            describeExtraWork(solution.placement()),
            formatWorkers(requiredCount),
            toPercent(solution.placement().getModel().getTargetLoad()));
    int storageCount = solution.placement().countStorageWorkers();
    boolean isBoundByStorage = storageCount >= requiredCount && storageCount > 1;
    if (isBoundByStorage) {
      need =
          "the state needs about %s to keep %s under %d%%"
              .formatted(
                  formatWorkers(storageCount),
                  describeStorage(findFullest(solution.placement()), "each"),
                  toPercent(Tuning.TARGET_STORAGE_USE));
    }
    if (policy.minWorkers() == policy.maxWorkers()) {
      return need + "; the count is fixed";
    } else if (requiredCount > count && count >= policy.maxWorkers()) {
      return need + "; limited by the maximum";
    } else if (requiredCount < count && count == policy.minWorkers()) {
      return need + "; held at the minimum";
    }
    return count == scaledCount && !isBoundByStorage ? scalingReason : need;
  }

  static Explanation createExplanation(
      Estimate estimate,
      Forecast forecast,
      @Nullable Double patternPeriodSeconds,
      Placement placement,
      boolean isInformed) {
    Placement planned = placement.copyAtRate(forecast.sizingRate());
    boolean hasOneFewer = isInformed && countMinBins(planned) < planned.countBins();
    int requiredCount = isInformed ? countRequiredWorkers(planned) : 0;
    return new Explanation(
        forecast.currentRate(),
        forecast.sizingRate(),
        placement.getModel().getTargetLoad(),
        requiredCount,
        hasOneFewer
            ? Candidates.packWorkers(planned, planned.countBins() - 1).predictPeakLoad()
            : null,
        describeBottleneck(estimate, placement, requiredCount > placement.countBins()),
        patternPeriodSeconds,
        placement.getModel().getCosts(),
        placement.getModel().getChains().stream().map(ChainProfile::getName).toList(),
        placement.getBins().stream().map(bin -> describeWorker(estimate, placement, bin)).toList());
  }

  static CapacityEstimate estimateCapacity(Placement placement, double rate) {
    double sustainableRate = Math.min(rate, placement.computeMaxRate());
    Placement present = placement.copyAtRate(sustainableRate);
    Placement best = Candidates.searchLastingCount(present, present, placement.getTasks().size());
    best = Candidates.searchLastingCount(present, best, countMinBins(best));
    var loads = new EnumMap<CostTerm, Double>(CostTerm.class);
    for (Bin bin : best.getBins()) {
      predictTerms(best, bin).forEach((term, load) -> loads.merge(term, load, Double::sum));
    }
    String limit = null;
    if (sustainableRate < rate) {
      limit = describeHottestTask(placement);
    } else if (best.predictPeakLoad() > 1) {
      limit = "more workers would add more messaging than capacity";
    }
    return new CapacityEstimate(
        rate,
        sustainableRate,
        best.countBins(),
        placement.getModel().getTargetLoad(),
        loads,
        limit);
  }

  private static String describeScaling(Candidate scaling, Estimate estimate, Forecast forecast) {
    String newCount = formatWorkers(scaling.after().countBins());
    return switch (scaling.action()) {
      case SWAP -> describeSwap(scaling);
      case UNDO_SCALE_IN ->
          "a scale-in has overloaded the rest, with a median load of %d%%; returning to %s"
              .formatted(toPercent(estimate.computeMedianLoad()), newCount);
      case AWAIT_BURST -> "a burst of work is due again; scaling out to " + newCount;
      case SCALE_IN -> describeLoads("scaling in to " + newCount, scaling, estimate, forecast);
      case SCALE_OUT -> describeLoads("scaling out to " + newCount, scaling, estimate, forecast);
      case ADD_STORAGE -> describeStorageUse("scaling out to " + newCount, scaling, estimate);
    };
  }

  private static String describeSwap(Candidate swap) {
    Placement before = swap.before();
    Bin slowest =
        before.getBins().stream()
            .filter(bin -> swap.after().findBin(bin.getMachine().node()) == null)
            .findFirst()
            .orElseThrow();
    return "replacing %s, whose load is %d%%, with a faster worker"
        .formatted(slowest.getMachine().node(), toPercent(before.predictLoad(slowest)));
  }

  private static String describeStorageUse(String action, Candidate scaling, Estimate estimate) {
    Bin fullest = findFullest(estimate.placement());
    return "%s takes %s from %d%% to %d%%; the target is %d%%"
        .formatted(
            action,
            describeStorage(fullest, "the fullest worker"),
            toPercent(fullest.getStorageUse()),
            toPercent(findFullest(scaling.after()).getStorageUse()),
            toPercent(Tuning.TARGET_STORAGE_USE));
  }

  private static String describeLoads(
      String action, Candidate scaling, Estimate estimate, Forecast forecast) {
    return String.format(
        Locale.ROOT,
        "at %,.0f records/s (%s)%s, %s takes the predicted mean load from %d%% to %d%%; the median"
            + " worker has %d%% now, and the target is %d%%",
        forecast.sizingRate(),
        forecast.cause(),
        describeExtraWork(scaling.before()),
        action,
        toPercent(scaling.before().copyAtRate(forecast.sizingRate()).predictMeanLoad()),
        toPercent(scaling.after().copyAtRate(forecast.sizingRate()).predictMeanLoad()),
        toPercent(estimate.computeMedianLoad()),
        toPercent(scaling.after().getModel().getTargetLoad()));
  }

  /** Returns a phrase for the work that the rate does not explain, or "" if that is small. */
  private static String describeExtraWork(Placement placement) {
    double coreCount = placement.getModel().sumExtraWork();
    return coreCount > 2 * Tuning.LOAD_TOLERANCE * placement.countBins()
        ? String.format(Locale.ROOT, " and %.1f cores of other measured work", coreCount)
        : "";
  }

  /** Returns what is closest to its limit. */
  private static String describeBottleneck(
      Estimate estimate, Placement placement, boolean lacksWorkers) {
    Demand demand = estimate.demand();
    if (placement.countBins() == 0) {
      return "there is no worker";
    } else if (!lacksWorkers && placement.hasHotTask()) {
      return describeHottestTask(placement);
    } else if (!lacksWorkers && demand != null && demand.isThrottled() && !demand.isSaturated()) {
      return "producers wait although no worker is saturated; more workers cannot help";
    }
    Bin busiest =
        Collections.max(placement.getBins(), Comparator.comparingDouble(placement::predictLoad));
    Bin fullest = findFullest(placement);
    if (fullest.getStorageUse() > placement.predictLoad(busiest)) {
      return "%s, which state fills to %d%%"
          .formatted(
              describeStorage(fullest, String.valueOf(fullest.getMachine().node())),
              toPercent(fullest.getStorageUse()));
    }
    CostTerm largestTerm =
        Collections.max(predictTerms(placement, busiest).entrySet(), Map.Entry.comparingByValue())
            .getKey();
    return "the CPU of %s, at %d%% load; its largest term is %s"
        .formatted(
            busiest.getMachine().node(),
            toPercent(placement.predictLoad(busiest)),
            largestTerm.name().toLowerCase(Locale.ROOT).replace('_', ' '));
  }

  private static Bin findFullest(Placement placement) {
    return Collections.max(placement.getBins(), Comparator.comparingDouble(Bin::getStorageUse));
  }

  /** Names the resource that state fills most on {@code bin}, as that of {@code owner}. */
  private static String describeStorage(Bin bin, String owner) {
    return (bin.getDiskUse() >= bin.getMemoryUse() ? "the disk of " : "the index memory of ")
        + owner;
  }

  private static String describeHottestTask(Placement placement) {
    LoadModel model = placement.getModel();
    TaskProfile task =
        Collections.max(placement.getTasks(), Comparator.comparingDouble(model::computeWork));
    return String.format(
        Locale.ROOT,
        "%s alone, with %d%% of the work of %s, saturates a worker at %,.0f records/s; more"
            + " workers cannot help it",
        task.id(),
        toPercent(task.share()),
        model.getChains().get(task.getChain()).getName(),
        placement.computeMaxRate());
  }

  private static Explanation.WorkerLoad describeWorker(
      Estimate estimate, Placement placement, Bin bin) {
    NodeId node = Objects.requireNonNull(bin.getMachine().node());
    double speed = bin.getMachine().speed();
    Estimate.Measurement measurement = estimate.measurements().get(node);
    return new Explanation.WorkerLoad(
        node.value(),
        speed,
        measurement == null ? 0 : measurement.load(),
        placement.predictLoad(bin),
        measurement == null
            ? Map.of()
            : placement.getModel().getCosts().splitLoad(measurement.usage(), speed),
        predictTerms(placement, bin));
  }

  /** Returns the workers that the tasks would load to the target, if each kept its other load. */
  private static int countRequiredWorkers(Placement placement) {
    double meanLoad = placement.predictMeanLoad();
    double meanWork = placement.computeMeanWork();
    double room = Math.max(0, placement.getModel().getTargetLoad() - (meanLoad - meanWork));
    double workerRoom = room * placement.sumSpeeds() / placement.countBins();
    // A task cannot use more than one worker.
    double workerCount =
        placement.getTasks().stream()
            .mapToDouble(task -> Math.min(1, placement.getModel().computeWork(task) / workerRoom))
            .sum();
    return Math.clamp(
        Math.max((long) Math.ceil(workerCount), placement.countStorageWorkers()),
        1,
        placement.getTasks().size());
  }

  private static int countMinBins(Placement placement) {
    return (int)
        Math.max(
            1,
            placement.getBins().stream().filter(bin -> !bin.getMachine().isReleasable()).count());
  }

  private static Map<CostTerm, Double> predictTerms(Placement placement, Bin bin) {
    return placement
        .getModel()
        .getCosts()
        .splitLoad(placement.predictUsage(bin), bin.getMachine().speed());
  }

  private static String formatWorkers(int count) {
    return count + (count == 1 ? " worker" : " workers");
  }

  private static long toPercent(double fraction) {
    return Math.round(100 * fraction);
  }
}
