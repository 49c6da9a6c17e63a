package dev.ebb.planner.optimize;

import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
import dev.ebb.planner.WorkerSlot;
import dev.ebb.planner.forecast.BurstForecaster;
import dev.ebb.planner.forecast.Forecast;
import dev.ebb.planner.model.Placement;
import java.util.ArrayList;
import java.util.Optional;

/** Decides when the worker count changes, and to what. */
final class CountController {
  private final RegretLedger ledger = new RegretLedger();
  private final ScaleInGuard scaleInGuard = new ScaleInGuard();

  /** The time for which fewer workers would have sufficed. */
  private double surplusSeconds;

  /** The same for one worker fewer without a margin, less the time for which it would not. */
  private double narrowSurplusSeconds;

  /**
   * Returns the change of {@code workerCount} that is due in this round, if any.
   *
   * @param located the active workers, with the tasks that they have
   * @param intended the same workers, with the tasks that they should have
   */
  Optional<Candidate> selectScaling(
      Optimizer.Problem problem, int workerCount, Placement located, Placement intended) {
    Placement sized = located.copyAtRate(problem.forecast().sizingRate());
    Optional<Candidate> scaling =
        requireCount(
                Action.UNDO_SCALE_IN, scaleInGuard.addRound(problem), problem, workerCount, sized)
            .or(
                () ->
                    requireCount(
                        Action.AWAIT_BURST,
                        problem.bursts().minCount(),
                        problem,
                        workerCount,
                        sized))
            .or(() -> selectGrowth(problem, workerCount, sized, intended))
            .or(() -> selectScaleIn(problem, workerCount, located));
    scaling.filter(each -> each.action() == Action.SCALE_IN).ifPresent(scaleInGuard::recordScaleIn);
    if (scaling.isPresent()) {
      surplusSeconds = 0;
      narrowSurplusSeconds = 0;
    }
    return scaling;
  }

  private static Optional<Candidate> requireCount(
      Action action, int minCount, Optimizer.Problem problem, int workerCount, Placement sized) {
    int newCount = Math.min(minCount, problem.maxCount());
    return workerCount < newCount
        ? Optional.of(
            new Candidate(
                action,
                Candidates.packWorkers(sized, workerCount),
                Candidates.packWorkers(sized, newCount)))
        : Optional.empty();
  }

  private Optional<Candidate> selectGrowth(
      Optimizer.Problem problem, int workerCount, Placement sized, Placement intended) {
    var candidates = new ArrayList<Candidate>();
    if (workerCount < problem.maxCount() && !problem.bursts().isInProgress()) {
      // A further worker costs 1, and saves at most the present risk.
      if (Objective.sumAvoidableRisks(intended.copyWithModel(sized.getModel())) > 1) {
        Candidate scaleOut = searchCount(Action.SCALE_OUT, sized, workerCount, problem.maxCount());
        // The forecast has already separated a rise from noise, and waiting would use up its lead.
        if (problem.forecast().trend() == Forecast.Trend.RISING
            && scaleOut.after().countBins() > workerCount) {
          Placement later = sized.copyAtRate(problem.forecast().stepRate());
          int minCount = scaleOut.after().countBins();
          Placement after =
              Candidates.searchCount(
                  later, Candidates.packWorkers(later, minCount), problem.maxCount());
          return Optional.of(
              new Candidate(
                  Action.SCALE_OUT, scaleOut.before(), after.copyWithModel(sized.getModel())));
        }
        candidates.add(scaleOut);
      }
      if (problem.mayScaleIn() && workerCount == sized.countBins()) {
        Candidates.swapSlowWorker(intended)
            .ifPresent(swapped -> candidates.add(new Candidate(Action.SWAP, intended, swapped)));
      }
    }
    return ledger.selectCandidate(candidates, problem.elapsedSeconds(), problem.leadSeconds());
  }

  /** Each step is based on measurements from after the moves of the previous one. */
  private Optional<Candidate> selectScaleIn(
      Optimizer.Problem problem, int workerCount, Placement located) {
    Placement sized = located.copyAtRate(scaleInGuard.computeKeptRate(problem));
    BurstForecaster.Outlook bursts = problem.bursts();
    int minCount =
        Math.max(
            problem.minCount(),
            Math.max(bursts.keptCount(), scaleInGuard.computeMinCount(problem)));
    while (minCount < Tuning.MAX_RESERVE_COUNT && !hasReserve(problem, sized, minCount)) {
      minCount++;
    }
    if (workerCount <= minCount || !problem.mayScaleIn() || problem.isMoving()) {
      surplusSeconds = Math.max(0, surplusSeconds - problem.elapsedSeconds());
      return Optional.empty();
    }
    int stepCount = Math.max(1, (int) (Tuning.MAX_STEP_FRACTION * workerCount));
    int limitCount = Math.max(minCount, workerCount - stepCount);
    int fewestCount = searchScaleIn(sized, workerCount, limitCount, 0).after().countBins();
    surplusSeconds = fewestCount < workerCount ? surplusSeconds + problem.elapsedSeconds() : 0;
    if (surplusSeconds < Tuning.SCALE_IN_SECONDS) {
      return selectNarrowScaleIn(problem, workerCount, sized);
    }
    // The model's error grows with the part of the work that moves. One worker may always go.
    double margin = Tuning.STEP_MARGIN * (workerCount - fewestCount) / workerCount;
    Candidate scaleIn = searchScaleIn(sized, workerCount, fewestCount, margin);
    if (!isSafe(scaleIn, sized)) {
      scaleIn = searchScaleIn(sized, workerCount, workerCount - 1, 0);
    }
    return isSafe(scaleIn, sized)
        ? Optional.of(scaleIn)
        : selectNarrowScaleIn(problem, workerCount, sized);
  }

  /** Returns whether {@code count} workers could scale out again in time. */
  private static boolean hasReserve(Optimizer.Problem problem, Placement sized, int count) {
    double memoryBytes =
        Numerics.computeMedian(
            problem.snapshot().workers().stream().mapToDouble(WorkerSlot::memoryBytes));
    long stateBytes =
        sized.getTasks().stream().mapToLong(task -> task.footprint().liveBytes()).sum();
    double freeLoad = Tuning.MAX_TARGET_LOAD - sized.predictMeanLoad(count);
    return stateBytes <= count * memoryBytes
        || count * sized.createTypicalMachine().speed() * freeLoad >= Tuning.RESERVED_CORES;
  }

  /** Returns whether {@code scaleIn} releases a worker, and makes none too busy for any machine. */
  private static boolean isSafe(Candidate scaleIn, Placement sized) {
    return scaleIn.after().countBins() < scaleIn.before().countBins()
        && scaleIn.after().copyWithModel(sized.getModel()).predictPeakLoad()
            <= Math.max(
                Tuning.MAX_TARGET_LOAD, sized.predictPeakLoad() + Tuning.LOAD_TOLERANCE / 2);
  }

  /**
   * In a small cluster, the margin can cost a fifth more workers, so a long measurement replaces
   * it. At a low target it stays, since the workers may hold less than that.
   */
  private Optional<Candidate> selectNarrowScaleIn(
      Optimizer.Problem problem, int workerCount, Placement sized) {
    if (workerCount > Tuning.MIN_PRICED_WORKERS
        || sized.getModel().getTargetLoad() < Tuning.MAX_TARGET_LOAD - 2 * Tuning.LOAD_TOLERANCE) {
      return Optional.empty();
    }
    Candidate scaleIn = searchCount(Action.SCALE_IN, sized, workerCount, workerCount - 1);
    boolean isSurplus =
        scaleIn.after().countBins() < workerCount
            && scaleIn.after().predictPeakLoad()
                < sized.getModel().getTargetLoad() + Tuning.LOAD_TOLERANCE / 2;
    narrowSurplusSeconds =
        Math.max(0, narrowSurplusSeconds + (isSurplus ? 1 : -1) * problem.elapsedSeconds());
    return narrowSurplusSeconds < Tuning.NARROW_SCALE_IN_SECONDS
        ? Optional.empty()
        : Optional.of(scaleIn);
  }

  private static Candidate searchScaleIn(
      Placement sized, int workerCount, int minCount, double extraMargin) {
    double margin = Tuning.SCALE_IN_MARGIN * (1 - sized.getModel().getTargetLoad()) + extraMargin;
    Placement busier = sized.copyWithModel(sized.getModel().scaleDemand(1 + margin));
    return searchCount(Action.SCALE_IN, busier, workerCount, minCount);
  }

  private static Candidate searchCount(
      Action action, Placement sized, int workerCount, int limitCount) {
    Placement packed = Candidates.packWorkers(sized, workerCount);
    return new Candidate(action, packed, Candidates.searchCount(sized, packed, limitCount));
  }
}
