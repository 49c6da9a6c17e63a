package dev.ebb.planner.optimize;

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

  private int minCount;

  /** The demand at which the scale-in failed, in cores. */
  private double failedWork;

  private double stableSeconds;
  private double lowDemandSeconds;

  void recordScaling(Candidate scaling) {
    if (scaling.action() == Action.SCALE_IN) {
      countBefore = scaling.before().countBins();
      countAfter = scaling.after().countBins();
      secondsSinceRelease = 0;
    }
  }

  /** Adds the round {@code problem}, and returns the fewest workers that the plan may have. */
  int updateMinCount(Optimizer.Problem problem) {
    int runningCount = problem.snapshot().workers().size();
    if (runningCount == problem.snapshot().listActiveWorkers().size()) {
      secondsSinceRelease += problem.elapsedSeconds();
    }
    double work = computeWork(problem);
    if (problem.isOverloaded() && countBefore > 0 && secondsSinceRelease < Tuning.WARM_UP_SECONDS) {
      minCount = Math.ceilDiv(countBefore + countAfter, 2);
      // The workers that still drain are warm, and help at once.
      int restoredCount = Math.clamp(runningCount, minCount, countBefore);
      countBefore = 0;
      failedWork = work;
      lowDemandSeconds = 0;
      stableSeconds = 0;
      return restoredCount;
    }
    boolean hasDemandFallen = problem.mayScaleIn() && Tuning.SCALE_IN_MARGIN * work < failedWork;
    boolean isBurst = !hasDemandFallen && lowDemandSeconds > Tuning.TRANSIENT_SECONDS;
    stableSeconds =
        isBurst || problem.isOverloaded() ? 0 : stableSeconds + problem.elapsedSeconds();
    lowDemandSeconds = hasDemandFallen ? lowDemandSeconds + problem.elapsedSeconds() : 0;
    // A shorter fall may be the gap between two bursts.
    if (lowDemandSeconds > problem.leadSeconds() || stableSeconds > Tuning.SCALE_IN_RETRY_SECONDS) {
      minCount = 0;
    }
    return minCount;
  }

  private static double computeWork(Optimizer.Problem problem) {
    LoadModel model = problem.present().getModel().withRate(problem.forecast().currentRate());
    return problem.present().getTasks().stream().mapToDouble(model::computeRecordWork).sum();
  }
}
