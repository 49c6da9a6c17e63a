package dev.ebb.benchmarks.search;

import org.HdrHistogram.Histogram;

/** What a worker count must achieve: p99 under the limit for a minute, with no growing backlog. */
final class Criterion {
  static final int LIMIT_MILLIS = 300;
  static final int HOLD_SECONDS = 60;

  /**
   * The rise of the median, from the first quarter of an interval to the last, that is no noise.
   */
  private static final int MAX_GROWTH_MILLIS = 50;

  private Criterion() {}

  static boolean isMet(LatencyTimeline timeline, long startSecond, long endSecond) {
    long quarter = Math.max(1, (endSecond - startSecond) / 4);
    Histogram first = timeline.getLatencies(startSecond, startSecond + quarter);
    Histogram last = timeline.getLatencies(endSecond - quarter, endSecond);
    return timeline.getLatencies(startSecond, endSecond).getValueAtPercentile(99) < LIMIT_MILLIS
        && last.getTotalCount() > first.getTotalCount() / 2
        && last.getValueAtPercentile(50) <= first.getValueAtPercentile(50) + MAX_GROWTH_MILLIS;
  }

  /** Returns whether the late outputs so far already exceed 1% of a whole minute's. */
  static boolean isOutOfReach(LatencyTimeline timeline, long startSecond, long endSecond) {
    Histogram latencies = timeline.getLatencies(startSecond, endSecond);
    long lateCount =
        latencies.getTotalCount() - latencies.getCountBetweenValues(0, LIMIT_MILLIS - 1);
    double expectedCount =
        (double) latencies.getTotalCount() * HOLD_SECONDS / (endSecond - startSecond);
    return lateCount >= expectedCount / 100;
  }

  static String describeInterval(LatencyTimeline timeline, long startSecond, long endSecond) {
    Histogram latencies = timeline.getLatencies(startSecond, endSecond);
    return "p50 %d ms, p99 %d ms over %d s, %s"
        .formatted(
            latencies.getValueAtPercentile(50),
            latencies.getValueAtPercentile(99),
            endSecond - startSecond,
            isMet(timeline, startSecond, endSecond) ? "holds" : "FAILS");
  }
}
