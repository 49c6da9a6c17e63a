package dev.ebb.benchmarks.checker;

/**
 * The size of an output. Comparing totals tells when an engine has finished.
 *
 * @param positionCount the sum of {@code positions} over the last row of each rollup
 * @param rollupAlertCount the sum of {@code alerts} over the same rows
 */
public record Totals(long alertCount, long rejectCount, long positionCount, long rollupAlertCount) {
  boolean isAtLeast(Totals other) {
    return alertCount >= other.alertCount
        && rejectCount >= other.rejectCount
        && positionCount >= other.positionCount
        && rollupAlertCount >= other.rollupAlertCount;
  }
}
