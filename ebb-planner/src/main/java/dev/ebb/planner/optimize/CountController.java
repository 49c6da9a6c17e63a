package dev.ebb.planner.optimize;

import dev.ebb.planner.Tuning;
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
    if (scaling.isPresent()) {
      surplusSeconds = 0;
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
    boolean isPassing =
        problem.forecast().trend() == Forecast.Trend.CATCHING_UP || problem.bursts().isInProgress();
    if (workerCount < problem.maxCount() && !isPassing) {
      // A further worker costs 1, and saves at most the present risk.
      if (Objective.sumAvoidableRisks(intended.copyWithModel(sized.getModel())) > 1) {
        Candidate scaleOut = searchCount(Action.SCALE_OUT, sized, workerCount, problem.maxCount());
        // The forecast has already separated a rise from noise, and waiting would use up its lead.
        if (problem.forecast().trend() == Forecast.Trend.RISING
            && scaleOut.after().countBins() > workerCount) {
          return Optional.of(scaleOut);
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
    Placement sized = located.copyAtRate(problem.forecast().keptRate());
    BurstForecaster.Outlook bursts = problem.bursts();
    int minCount =
        Math.max(
            problem.minCount(),
            Math.max(bursts.keptCount(), scaleInGuard.computeMinCount(problem)));
    if (workerCount <= minCount || !problem.mayScaleIn() || problem.isMoving()) {
      surplusSeconds = Math.max(0, surplusSeconds - problem.elapsedSeconds());
      return Optional.empty();
    }
    int stepCount = Math.max(1, (int) (Tuning.MAX_STEP_FRACTION * workerCount));
    int limitCount = Math.max(minCount, workerCount - stepCount);
    int fewestCount = searchScaleIn(sized, workerCount, limitCount, 0).after().countBins();
    surplusSeconds = fewestCount < workerCount ? surplusSeconds + problem.elapsedSeconds() : 0;
    if (surplusSeconds < Tuning.SCALE_IN_SECONDS) {
      return Optional.empty();
    }
    // The model's error grows with the part of the work that moves. One worker may always go.
    double margin = Tuning.STEP_MARGIN * (workerCount - fewestCount) / workerCount;
    Candidate scaleIn = searchScaleIn(sized, workerCount, fewestCount, margin);
    if (scaleIn.after().countBins() == workerCount) {
      scaleIn = searchScaleIn(sized, workerCount, workerCount - 1, 0);
    }
    if (scaleIn.after().countBins() == workerCount) {
      return Optional.empty();
    }
    scaleInGuard.recordScaleIn(scaleIn);
    return Optional.of(scaleIn);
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
