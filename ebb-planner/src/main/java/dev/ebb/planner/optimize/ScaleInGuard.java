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

  private double secondsSinceRelease;

  /** The count that {@link #failedWork} needs, until {@link #remainingSeconds} have passed. */
  private int neededCount;

  private double failedWork;
  private double remainingSeconds;

  void recordScaleIn(Candidate scaleIn) {
    countBefore = scaleIn.before().countBins();
    secondsSinceRelease = 0;
  }

  /** Adds the round {@code problem}, and returns the count to return to now, or 0. */
  int addRound(Optimizer.Problem problem) {
    int runningCount = problem.snapshot().workers().size();
    if (runningCount == problem.snapshot().listActiveWorkers().size()) {
      secondsSinceRelease += problem.elapsedSeconds();
    }
    remainingSeconds -= problem.elapsedSeconds();
    if (!problem.isOverloaded() && remainingSeconds > 0) {
      // Workers that keep up with more work each show that the overload had another cause.
      failedWork = Math.max(failedWork, computeWork(problem) * neededCount / runningCount);
    }
    if (!problem.isOverloaded()
        || problem.bursts().isInProgress()
        || countBefore == 0
        || secondsSinceRelease >= Tuning.WARM_UP_SECONDS) {
      return 0;
    }
    neededCount = countBefore;
    failedWork = computeWork(problem);
    remainingSeconds = Tuning.SCALE_IN_RETRY_SECONDS;
    countBefore = 0;
    return neededCount;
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
