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

  /** The count that {@link #failedWork} needs, until {@link #remainingSeconds} have passed. */
  private int neededCount;

  private double failedWork;
  private double remainingSeconds;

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
    remainingSeconds -= problem.elapsedSeconds();
    if (!problem.isOverloaded()
        || problem.bursts().isInProgress()
        || countBefore == 0
        || secondsSinceRelease >= Tuning.WARM_UP_SECONDS) {
      return 0;
    }
    neededCount = Math.ceilDiv(countBefore + countAfter, 2);
    failedWork = computeWork(problem);
    remainingSeconds = Tuning.SCALE_IN_RETRY_SECONDS;
    // The workers that still drain are warm, and help at once.
    int restoredCount = Math.clamp(runningCount, neededCount, countBefore);
    countBefore = 0;
    return restoredCount;
  }

  /** Returns the fewest workers that a scale-in may leave. It falls with the demand. */
  int computeMinCount(Optimizer.Problem problem) {
    double fraction = Math.min(1, Numerics.divideOrZero(computeWork(problem), failedWork));
    return remainingSeconds > 0 ? (int) Math.ceil(neededCount * fraction) : 0;
  }

  private static double computeWork(Optimizer.Problem problem) {
    LoadModel model = problem.present().getModel().withRate(problem.forecast().currentRate());
    return problem.present().getTasks().stream().mapToDouble(model::computeRecordWork).sum();
  }
}
