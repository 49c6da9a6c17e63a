package dev.ebb.planner;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Turns the required worker count into a stable one: quickly upward, with hysteresis downward. */
final class WorkerCountController {
  /** The fraction of the target utilization that the remaining workers may reach after scale-in. */
  static final double SCALE_IN_MARGIN = 0.9;

  private static final double SCALE_IN_DELAY_SECONDS = 12;
  private static final double MAX_SCALE_IN_DELAY_SECONDS = 192;
  private static final double REVERSAL_WINDOW_SECONDS = 30;
  private static final double SIMILAR_RATE_TOLERANCE = 0.2;

  /**
   * What one sample calls for.
   *
   * @param rate the forecast ingress rate
   * @param count the fewest workers for {@code rate} at the target utilization
   * @param countWithMargin the same within {@link #SCALE_IN_MARGIN}
   */
  record Requirement(double seconds, double rate, int count, int countWithMargin) {}

  /** The requirements of the last {@link #MAX_SCALE_IN_DELAY_SECONDS}, newest first. */
  private final Deque<Requirement> history = new ArrayDeque<>();

  private int count;
  private double scaleInDelaySeconds = SCALE_IN_DELAY_SECONDS;
  private @Nullable Requirement lastScaleIn;

  int getCount() {
    return count;
  }

  void clampCount(int minCount, int maxCount) {
    count = Math.clamp(count, minCount, maxCount);
  }

  void updateCount(Requirement requirement, boolean canScaleIn) {
    Requirement previous = history.peekFirst();
    history.addFirst(requirement);
    history.removeIf(
        entry -> requirement.seconds() - entry.seconds() > 2 * MAX_SCALE_IN_DELAY_SECONDS);
    if (lastScaleIn != null
        && Math.abs(requirement.rate() - lastScaleIn.rate())
            > SIMILAR_RATE_TOLERANCE * lastScaleIn.rate()) {
      lastScaleIn = null;
      scaleInDelaySeconds = SCALE_IN_DELAY_SECONDS;
    }
    int confirmedCount = previous == null ? 0 : Math.min(requirement.count(), previous.count());
    if (confirmedCount > count) {
      count = confirmedCount;
      backOffAfterReversal(requirement.seconds());
    } else if (canScaleIn) {
      int sufficientCount = findSufficientCount(requirement.seconds() - scaleInDelaySeconds);
      if (sufficientCount < count) {
        count = sufficientCount;
        lastScaleIn = requirement;
      }
    }
  }

  /** A scale-in that is undone at a similar rate was a model error, so it is retried less often. */
  private void backOffAfterReversal(double nowSeconds) {
    if (lastScaleIn != null && nowSeconds - lastScaleIn.seconds() < REVERSAL_WINDOW_SECONDS) {
      scaleInDelaySeconds = Math.min(2 * scaleInDelaySeconds, MAX_SCALE_IN_DELAY_SECONDS);
    }
  }

  /**
   * Returns the count that sufficed since {@code startSeconds}, if the history reaches that far.
   */
  private int findSufficientCount(double startSeconds) {
    int sufficientCount = 0;
    for (Requirement requirement : history) {
      sufficientCount = Math.max(sufficientCount, requirement.countWithMargin());
      if (requirement.seconds() <= startSeconds) {
        return sufficientCount;
      }
    }
    return count;
  }
}
