package dev.ebb.runtime.watermark.compat;

/**
 * A period in which an input's task is down, so that its report of "idle" may be outdated.
 *
 * @param expiryTimeMs when it ends, unless another stall renews it
 */
record InputOutage(long startTimeMs, long expiryTimeMs) {
  static final InputOutage NONE = new InputOutage(0, 0);

  private static final long RENEWAL_INTERVAL_MS = 250;

  /**
   * Windows close again if a task stays stopped. This is the longest default delivery timeout of a
   * producer, librdkafka's.
   */
  private static final long MAX_HOLD_MS = 300_000;

  InputOutage renewExpiry(long nowMs) {
    return new InputOutage(equals(NONE) ? nowMs : startTimeMs, nowMs + RENEWAL_INTERVAL_MS);
  }

  InputOutage advanceTime(long nowMs) {
    return nowMs < expiryTimeMs ? this : NONE;
  }

  boolean holdsWatermark(long nowMs) {
    return nowMs < Math.min(expiryTimeMs, startTimeMs + MAX_HOLD_MS);
  }

  long getUpdateTimeMs() {
    return equals(NONE) ? Long.MAX_VALUE : expiryTimeMs;
  }
}
