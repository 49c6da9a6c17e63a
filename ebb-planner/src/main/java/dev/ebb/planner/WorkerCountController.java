package dev.ebb.planner;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Turns the required worker count into a stable one: quickly upward, with hysteresis downward. */
final class WorkerCountController {
  private static final double SCALE_IN_DELAY_SECONDS = 12;
  private static final double MAX_SCALE_IN_DELAY_SECONDS = 192;
  private static final double REVERSAL_WINDOW_SECONDS = 30;
  private static final double SIMILAR_RATE_TOLERANCE = 0.2;

  private record Entry(double seconds, Requirement requirement) {}

  /** The recent requirements, newest first. */
  private final Deque<Entry> history = new ArrayDeque<>();

  private int count;
  private double scaleInDelaySeconds = SCALE_IN_DELAY_SECONDS;

  /** The latest scale-in, for as long as the rate stays similar. */
  private @Nullable Entry lastScaleIn;

  int getCount() {
    return count;
  }

  void clampCount(int minCount, int maxCount) {
    count = Math.clamp(count, minCount, maxCount);
  }

  void updateCount(double nowSeconds, Requirement requirement, boolean canScaleIn) {
    int confirmedCount =
        history.isEmpty()
            ? 0
            : Math.min(requirement.count(), history.getFirst().requirement().count());
    history.addFirst(new Entry(nowSeconds, requirement));
    history.removeIf(entry -> nowSeconds - entry.seconds() > 2 * MAX_SCALE_IN_DELAY_SECONDS);
    if (lastScaleIn != null
        && !isSimilarRate(requirement.rate(), lastScaleIn.requirement().rate())) {
      lastScaleIn = null;
      scaleInDelaySeconds = SCALE_IN_DELAY_SECONDS;
    }
    if (confirmedCount > count) {
      count = confirmedCount;
      backOffAfterReversal(nowSeconds);
    } else if (canScaleIn) {
      int sufficientCount = findSufficientCount(nowSeconds - scaleInDelaySeconds);
      if (sufficientCount < count) {
        count = sufficientCount;
        lastScaleIn = history.getFirst();
      }
    }
  }

  private static boolean isSimilarRate(double rate, double referenceRate) {
    return Math.abs(rate - referenceRate) <= SIMILAR_RATE_TOLERANCE * referenceRate;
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
    for (Entry entry : history) {
      sufficientCount = Math.max(sufficientCount, entry.requirement().countWithMargin());
      if (entry.seconds() <= startSeconds) {
        return sufficientCount;
      }
    }
    return count;
  }
}
