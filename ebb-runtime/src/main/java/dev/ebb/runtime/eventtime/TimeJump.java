package dev.ebb.runtime.eventtime;

/**
 * A current event time amid a backlog, which is either a stray record or the backlog's end. It
 * counts for the watermark only after a period in which the backlog has not gained on the task's
 * time. The periods grow, so the end of a backlog delays windows by about as long as it went on.
 *
 * @param arrivalTimeMs when the first such record arrived
 * @param checkTimeMs when the current period ends
 * @param requiredTimeMs the event time that the backlog must exceed by then
 */
public record TimeJump(
    long eventTimeMs, long arrivalTimeMs, long checkTimeMs, long requiredTimeMs) {
  private static final long FIRST_PERIOD_MS = 3000;

  /**
   * Returns a jump from {@code backlogTimeMs}, whose first period is at most {@code maxPeriodMs}.
   */
  static TimeJump create(long eventTimeMs, long backlogTimeMs, long maxPeriodMs, long nowMs) {
    return new TimeJump(eventTimeMs, nowMs, 0, 0).startPeriod(backlogTimeMs, maxPeriodMs, nowMs);
  }

  TimeJump startPeriod(long backlogTimeMs, long maxPeriodMs, long nowMs) {
    long periodMs = Math.min(maxPeriodMs, Math.max(FIRST_PERIOD_MS, nowMs - arrivalTimeMs));
    return new TimeJump(
        eventTimeMs,
        arrivalTimeMs,
        nowMs + periodMs,
        backlogTimeMs + periodMs + EventClock.getMaxDriftMs(periodMs));
  }

  /**
   * Prolongs the period for a backlog that has been silent at {@code backlogTimeMs} since {@code
   * lastBatchMs}. Once that is a pause, it need only resume within the idle timeout.
   */
  TimeJump extendPeriod(long backlogTimeMs, long lastBatchMs, long idleTimeoutMs, long nowMs) {
    long pauseStartMs = lastBatchMs + Math.min(ProducerClock.MAX_BATCH_INTERVAL_MS, idleTimeoutMs);
    return nowMs < pauseStartMs
        ? new TimeJump(
            eventTimeMs, arrivalTimeMs, pauseStartMs, requiredTimeMs + (pauseStartMs - checkTimeMs))
        : new TimeJump(eventTimeMs, arrivalTimeMs, lastBatchMs + idleTimeoutMs, backlogTimeMs);
  }

  TimeJump addEventTime(long timeMs) {
    return new TimeJump(Math.max(eventTimeMs, timeMs), arrivalTimeMs, checkTimeMs, requiredTimeMs);
  }

  TimeJump applyStall(long durationMs, boolean hasBlockedProducer, long idleTimeoutMs, long nowMs) {
    long delayedMs = Math.min(checkTimeMs + durationMs, nowMs + idleTimeoutMs);
    if (hasBlockedProducer) {
      delayedMs = Math.max(delayedMs, nowMs + Math.min(FIRST_PERIOD_MS, idleTimeoutMs));
    }
    return new TimeJump(eventTimeMs, arrivalTimeMs, delayedMs, requiredTimeMs);
  }
}
