package dev.ebb.runtime.eventtime;

import static dev.ebb.runtime.eventtime.ProducerClock.MAX_BATCH_INTERVAL_MS;

/**
 * The backlog of a blocked producer that catches up slowly, judged by the records that it has
 * delivered against its usual rate. That rate may have fallen meanwhile, so the producer is still
 * taken to gain as fast as a clock can drift.
 *
 * @param lagMs how far the producer's timestamps may be ahead of its send time
 * @param deficitMs the same, by the record count alone
 * @param usualRecordCount what the producer has sent in {@code usualDurationMs} without a backlog
 */
record SlowBacklog(long lagMs, long deficitMs, long usualRecordCount, long usualDurationMs) {
  static final SlowBacklog NONE = new SlowBacklog(0, 0, 0, 0);

  /** The usual rate is a noisy estimate, and one that is too low would end the backlog early. */
  private static final double RATE_MARGIN = 1.1;

  /**
   * The time from the previous batch's timestamp to that of a batch with {@code recordCount}
   * records.
   *
   * @param pauseMs a part in which the producer sent nothing, although it was not blocked
   */
  record Interval(long startMs, long endMs, long blockedMs, long pauseMs, int recordCount) {}

  /** Returns the lag after {@code silenceMs} without a batch. */
  long getLagMs(long silenceMs) {
    return Math.max(0, lagMs - estimatePauseGainMs(silenceMs));
  }

  /** {@code fastLagMs} is the lag of a producer that catches up quickly. */
  SlowBacklog addInterval(Interval interval, long fastLagMs) {
    long durationMs = interval.endMs - interval.startMs;
    boolean isOutage = interval.blockedMs > MAX_BATCH_INTERVAL_MS;
    SlowBacklog rated = isOutage || lagMs > MAX_BATCH_INTERVAL_MS ? this : addToRate(interval);
    if (usualDurationMs < MAX_BATCH_INTERVAL_MS || usualRecordCount == 0) {
      return rated;
    }
    double intervalMs = (double) usualDurationMs / (RATE_MARGIN * (double) usualRecordCount);
    long newDeficitMs =
        Math.max(0, deficitMs + durationMs - Math.round(interval.recordCount * intervalMs));
    long gainMs =
        EventClock.getMaxDriftMs(interval.endMs)
            - EventClock.getMaxDriftMs(interval.startMs + interval.blockedMs)
            + estimatePauseGainMs(interval.pauseMs);
    // Brief blocks recur in a healthy cluster, and would add up without end.
    long addedMs =
        isOutage ? interval.blockedMs : Math.clamp(fastLagMs - lagMs, 0, interval.blockedMs);
    long newLagMs = Math.clamp(lagMs + addedMs - gainMs, 0, newDeficitMs);
    return new SlowBacklog(
        newLagMs, newLagMs == 0 ? 0 : newDeficitMs, rated.usualRecordCount, rated.usualDurationMs);
  }

  private SlowBacklog addToRate(Interval interval) {
    int shift = usualDurationMs > ProducerClock.MIN_RETENTION_MS ? 1 : 0;
    return new SlowBacklog(
        lagMs,
        deficitMs,
        (usualRecordCount >> shift) + interval.recordCount,
        (usualDurationMs >> shift) + interval.endMs - interval.startMs);
  }

  private static long estimatePauseGainMs(long pauseMs) {
    return pauseMs > MAX_BATCH_INTERVAL_MS ? SendClock.estimateGainMs(0, pauseMs) : 0;
  }
}
