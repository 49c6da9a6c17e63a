package dev.ebb.planner.forecast;

import dev.ebb.planner.Tuning;
import org.jspecify.annotations.Nullable;

/**
 * Predicts work that saturates most workers and then ends by itself, such as windows that fire
 * together, or batches of a producer. Workers that are requested during a burst arrive after it, so
 * the next one is expected one period after the last.
 */
public final class BurstForecaster {
  /**
   * What bursts demand of the worker count now.
   *
   * @param minCount the workers to request, so that they are ready for the next burst
   * @param keptCount the workers that it would not pay to release until then
   * @param isInProgress whether an expected burst explains the present work
   * @param areTimersDue whether the next burst is one of timers, which no arrivals announce
   */
  public record Outlook(int minCount, int keptCount, boolean isInProgress, boolean areTimersDue) {
    static final Outlook NONE = new Outlook(0, 0, false, false);
  }

  /** A time of saturation, with the core-seconds and the input records of that time. */
  private record Episode(
      double startSeconds, double endSeconds, double coreSeconds, double recordCount) {
    double getDuration() {
      return endSeconds - startSeconds;
    }

    int countWorkers(double maxDuration) {
      return (int) Math.ceil(coreSeconds / maxDuration / Tuning.MAX_TARGET_LOAD);
    }
  }

  private @Nullable Episode current;
  private @Nullable Episode lastBurst;
  private @Nullable Episode previousBurst;
  private boolean isCausedByInput;

  /**
   * Adds a round in which {@code saturatedFraction} of the workers were saturated, and the tasks
   * executed for {@code cores} and admitted records at {@code rate}.
   */
  public void addSample(
      double nowSeconds,
      double elapsedSeconds,
      double saturatedFraction,
      double cores,
      double rate) {
    if (current == null && saturatedFraction >= 0.5) {
      current = new Episode(nowSeconds - elapsedSeconds, nowSeconds, 0, 0);
    }
    if (current == null) {
      return;
    }
    current =
        new Episode(
            current.startSeconds,
            saturatedFraction > 0 ? nowSeconds : current.endSeconds,
            current.coreSeconds + cores * elapsedSeconds,
            current.recordCount + rate * elapsedSeconds);
    double seconds = nowSeconds - current.startSeconds;
    if (saturatedFraction == 0 && Tuning.MAX_GROWTH * cores * seconds < current.coreSeconds) {
      isCausedByInput = Tuning.MAX_GROWTH * rate * seconds < current.recordCount;
      previousBurst = lastBurst;
      lastBurst = current;
      current = null;
    } else if (nowSeconds - current.endSeconds > Tuning.TRANSIENT_SECONDS) {
      current = null; // The work has stayed, so further workers have ended the saturation.
    }
  }

  /** Returns the outlook for workers that help {@code leadSeconds} after their request. */
  public Outlook createOutlook(double nowSeconds, double leadSeconds) {
    if (lastBurst == null) {
      return Outlook.NONE;
    }
    // A bulk load may well be the only one, but timers that have fired together will again. Their
    // period may be shorter than it seems, since bursts merge on too few workers.
    Outlook recent =
        !isCausedByInput && nowSeconds - lastBurst.endSeconds < Tuning.HALF_LIFE_SECONDS
            ? new Outlook(0, lastBurst.countWorkers(leadSeconds), false, true)
            : Outlook.NONE;
    if (previousBurst == null) {
      return recent;
    }
    double periodSeconds = lastBurst.startSeconds - previousBurst.startSeconds;
    double maxDuration = Math.min(leadSeconds, periodSeconds / 2);
    double secondsToStart = lastBurst.startSeconds + periodSeconds - nowSeconds;
    double expectedDuration = Math.max(maxDuration, lastBurst.getDuration());
    if (-secondsToStart > expectedDuration + Tuning.TRANSIENT_SECONDS) {
      return recent;
    }
    int lastCount = lastBurst.countWorkers(maxDuration);
    int previousCount = previousBurst.countWorkers(maxDuration);
    // The mean of the measured work still shows a burst for some seconds.
    boolean isFading = nowSeconds - lastBurst.endSeconds < 2 * Tuning.TRANSIENT_SECONDS;
    boolean hasStartedOnTime =
        current != null
            && Math.abs(lastBurst.startSeconds + periodSeconds - current.startSeconds)
                <= Tuning.TRANSIENT_SECONDS;
    boolean isNear = secondsToStart <= 2 * leadSeconds;
    return new Outlook(
        secondsToStart <= leadSeconds ? Math.min(lastCount, previousCount) : 0,
        isNear ? Math.max(lastCount, previousCount) : recent.keptCount,
        isFading || hasStartedOnTime || Math.abs(secondsToStart) <= Tuning.TRANSIENT_SECONDS,
        recent.areTimersDue || (isNear && !isCausedByInput));
  }
}
