package dev.ebb.planner.optimize;

import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
import dev.ebb.planner.model.LoadModel;

/**
 * Undoes a scale-in that saturates the remaining workers. The model predicted that they suffice, so
 * it would neither take the others back in time, nor keep from releasing them again.
 */
final class ScaleInGuard {
  /** The count before the latest scale-in, or 0 once that scale-in has been undone. */
  private int countBefore;

  private int countAfter;
  private double secondsSinceRelease;

  /** The count that {@link #failedWork} needs. It decays, so that the workers go one by one. */
  private double neededCount;

  /** The count at which that decay halts until a retry is due. */
  private int haltingCount;

  private double failedWork;
  private double secondsSinceUndo;

  /** The recent mean of the work per record. */
  private double usualRecordWork;

  void recordScaleIn(Candidate scaleIn) {
    countBefore = scaleIn.before().countBins();
    countAfter = scaleIn.after().countBins();
    secondsSinceRelease = 0;
  }

  /** Adds the round {@code problem}, and returns the count to return to now, or 0. */
  int addRound(Optimizer.Problem problem) {
    int runningCount = problem.snapshot().workers().size();
    if (runningCount == problem.snapshot().listActiveWorkers().size()) {
      secondsSinceRelease += problem.elapsedSeconds();
    }
    decayNeededCount(problem.elapsedSeconds());
    double recordWork = computeRecordWork(problem);
    usualRecordWork =
        Math.min(
            Numerics.interpolate(
                recordWork,
                usualRecordWork,
                Numerics.computeDecay(problem.elapsedSeconds(), Tuning.WARM_UP_SECONDS)),
            (1 + Tuning.MAX_COST_DIP) * recordWork);
    if (!problem.isOverloaded()) {
      // Workers that keep up with more work each show that the overload had another cause.
      double provenWork = (1 - 2 * Tuning.LOAD_TOLERANCE) * computeWork(problem);
      failedWork = Math.max(failedWork, provenWork * neededCount / runningCount);
    }
    if (!problem.isOverloaded()
        || problem.bursts().isInProgress()
        || countBefore == 0
        || secondsSinceRelease >= Tuning.WARM_UP_SECONDS) {
      return 0;
    }
    neededCount = countBefore;
    failedWork = computeWork(problem);
    secondsSinceUndo = 0;
    // The step has not shown that one worker more than it left would have sufficed.
    haltingCount = Math.min(countBefore, countAfter + 2);
    int restoredCount = countBefore;
    countBefore = 0;
    return restoredCount;
  }

  /** Returns the fewest workers that a scale-in may leave. It falls with the demand. */
  int computeMinCount(Optimizer.Problem problem) {
    double fraction = Math.min(1, Numerics.divideOrZero(computeWork(problem), failedWork));
    return (int) Math.ceil(neededCount * fraction);
  }

  /** Returns the rate to keep workers for. Records that were cheap for seconds will not stay so. */
  double computeKeptRate(Optimizer.Problem problem) {
    return problem.forecast().keptRate()
        * Math.max(1, Numerics.divideOrZero(usualRecordWork, computeRecordWork(problem)));
  }

  private void decayNeededCount(double elapsedSeconds) {
    secondsSinceUndo += elapsedSeconds;
    neededCount =
        Math.max(
            neededCount * Numerics.computeDecay(elapsedSeconds, Tuning.MIN_COUNT_HALF_LIFE_SECONDS),
            secondsSinceUndo < Tuning.SCALE_IN_RETRY_SECONDS ? haltingCount : 0);
  }

  private static double computeWork(Optimizer.Problem problem) {
    return sumWork(
        problem, problem.present().getModel().withRate(problem.forecast().currentRate()));
  }

  private static double computeRecordWork(Optimizer.Problem problem) {
    return sumWork(problem, problem.present().getModel().toUnitRate());
  }

  private static double sumWork(Optimizer.Problem problem, LoadModel model) {
    return problem.present().getTasks().stream().mapToDouble(model::computeRecordWork).sum();
  }
}
