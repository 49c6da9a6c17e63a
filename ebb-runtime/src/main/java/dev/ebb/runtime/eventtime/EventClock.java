package dev.ebb.runtime.eventtime;

import dev.ebb.api.EventTimeSettings;
import dev.ebb.runtime.watermark.Watermark;

/**
 * The event times of one source, or of a partition's ordinary producers, against the task's time. A
 * backlog and a device whose clock is behind both have old event times, but only a backlog gains on
 * the task's time.
 *
 * @param advanceTimeMs when {@code maxEventTimeMs} last rose, or {@link #NEVER}
 * @param activityTimeMs when a plausible record last arrived
 * @param startTimeMs when the input last resumed after being idle, or was last current
 * @param startLagMs how far its event time was behind at {@code startTimeMs}
 */
public record EventClock(
    long maxEventTimeMs,
    long advanceTimeMs,
    long activityTimeMs,
    long startTimeMs,
    long startLagMs) {
  private static final long NEVER = -1;

  /** No clock drifts this fast, so an input that gains more is a backlog. */
  private static final double MAX_DRIFT_RATE = 0.01;

  /** Returns the clock of an input without records, whose idle time counts from {@code nowMs}. */
  public static EventClock createEmpty(long nowMs) {
    return new EventClock(0, NEVER, nowMs, nowMs, 0);
  }

  /** Returns the clock of an input of which only {@code maxEventTimeMs} is known, or 0. */
  public static EventClock restore(long maxEventTimeMs, long nowMs) {
    return new EventClock(maxEventTimeMs, maxEventTimeMs == 0 ? NEVER : nowMs, nowMs, nowMs, 0);
  }

  public boolean hasRecords() {
    return advanceTimeMs != NEVER;
  }

  /**
   * Returns false if there are no {@code times}, or if the input's clock has jumped back, or stood
   * still, by over {@code maxLagMs}.
   */
  public boolean isPlausible(BatchTimes times, long maxLagMs, long nowMs) {
    long eventTimeMs = times.getLatestMs();
    return !times.isEmpty()
        && (isAdvancedBy(eventTimeMs)
            || Math.max(maxEventTimeMs - eventTimeMs, nowMs - advanceTimeMs) <= maxLagMs);
  }

  public EventClock addEventTime(long eventTimeMs, boolean wasIdle, long maxLagMs, long nowMs) {
    long latestMs = Math.max(maxEventTimeMs, eventTimeMs);
    boolean isStart = wasIdle || !hasRecords() || nowMs - latestMs <= maxLagMs;
    return new EventClock(
        latestMs,
        isAdvancedBy(eventTimeMs) ? nowMs : advanceTimeMs,
        nowMs,
        isStart ? nowMs : startTimeMs,
        isStart ? nowMs - latestMs : startLagMs);
  }

  /**
   * Discounts the lag that the input has added between its last record and one with {@code
   * eventTimeMs}, because the cluster has held it back. A clock that is already skewed stays so.
   */
  EventClock excludeStall(EventTimeSettings settings, long eventTimeMs, long nowMs) {
    long lostMs = nowMs - activityTimeMs - Math.max(0, eventTimeMs - maxEventTimeMs);
    return lostMs <= 0 || !hasStartedBehind(settings) || isSkewed(settings)
        ? this
        : new EventClock(
            maxEventTimeMs,
            advanceTimeMs,
            activityTimeMs,
            startTimeMs + lostMs,
            startLagMs + lostMs);
  }

  boolean isBacklog(EventTimeSettings settings) {
    long gainMs = startLagMs - (activityTimeMs - maxEventTimeMs);
    return gainMs > settings.maxDisorder().toMillis() + getMaxDriftMs(activityTimeMs - startTimeMs);
  }

  static long getMaxDriftMs(long durationMs) {
    return (long) (MAX_DRIFT_RATE * (double) durationMs);
  }

  public Watermark toWatermark(EventTimeSettings settings, boolean isIdle, long confirmedTimeMs) {
    long timeMs = Math.max(0, maxEventTimeMs - settings.maxDisorder().toMillis());
    return new Watermark(timeMs, isIdle, isSkewed(settings), confirmedTimeMs);
  }

  private boolean isSkewed(EventTimeSettings settings) {
    return startLagMs > settings.getMaxAge().toMillis()
        && activityTimeMs - startTimeMs >= settings.idleTimeout().toMillis()
        && !isBacklog(settings);
  }

  private boolean hasStartedBehind(EventTimeSettings settings) {
    return startLagMs > settings.getMaxLag().toMillis();
  }

  private boolean isAdvancedBy(long eventTimeMs) {
    return eventTimeMs > maxEventTimeMs || !hasRecords();
  }
}
