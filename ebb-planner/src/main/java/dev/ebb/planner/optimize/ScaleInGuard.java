package dev.ebb.planner.optimize;

import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;

/**
 * Takes workers back after a scale-in that saturates the rest. The model predicted that they
 * suffice, so it would neither do that in time, nor keep from releasing them again.
 */
final class ScaleInGuard {
  /** The count to return to if a scale-in for {@code work} fails. */
  private record Fallback(int count, double work) {}

  private Fallback latest = new Fallback(0, 0);
  private Fallback failed = latest;
  private double secondsSinceRelease = Double.POSITIVE_INFINITY;
  private double secondsSinceFailure = Double.POSITIVE_INFINITY;

  void recordScaleIn(Candidate scaleIn, double work) {
    int count = 1 + (int) Math.ceil(Tuning.FALLBACK_FACTOR * scaleIn.after().countBins());
    latest = new Fallback(Math.min(scaleIn.before().countBins(), count), work);
    secondsSinceRelease = 0;
  }

  /** Records a scale-out for {@code work}, which refutes a recent scale-in for about as much. */
  void recordScaleOut(double work) {
    if (secondsSinceRelease < Tuning.SCALE_IN_RETRY_SECONDS
        && work < Tuning.FALLBACK_FACTOR * latest.work) {
      recordFailure();
    }
  }

  /** Adds the round {@code problem}, and returns the count to return to now, or 0. */
  int addRound(Optimizer.Problem problem) {
    if (problem.snapshot().workers().size() == problem.snapshot().listActiveWorkers().size()) {
      secondsSinceRelease += problem.elapsedSeconds();
    }
    secondsSinceFailure += problem.elapsedSeconds();
    if (!problem.isOverloaded()
        || problem.bursts().isInProgress()
        || secondsSinceRelease >= Tuning.WARM_UP_SECONDS) {
      return 0;
    }
    recordFailure();
    return failed.count;
  }

  private void recordFailure() {
    failed = latest;
    secondsSinceFailure = 0;
    secondsSinceRelease = Double.POSITIVE_INFINITY;
  }

  /** Returns whether the reports show the result of the latest scale-in. */
  boolean hasSettled() {
    return secondsSinceRelease >= Tuning.SETTLING_SECONDS;
  }

  /** Returns the fewest workers that a scale-in for {@code work} may leave. */
  int computeMinCount(double work) {
    return secondsSinceFailure < Tuning.SCALE_IN_RETRY_SECONDS
        ? (int) Math.ceil(failed.count * Math.min(1, Numerics.divideOrZero(work, failed.work)))
        : 0;
  }
}
