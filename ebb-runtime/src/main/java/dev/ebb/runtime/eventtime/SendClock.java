package dev.ebb.runtime.eventtime;

import static dev.ebb.runtime.eventtime.ProducerClock.MAX_BATCH_INTERVAL_MS;
import static dev.ebb.runtime.eventtime.ProducerClock.MAX_CURRENT_LAG_MS;

import dev.ebb.api.compat.Revision;
import dev.ebb.api.compat.Since;

/**
 * Estimates when one producer would have sent its next record without stalls. A blocked client
 * stamps its records late, so its timestamps hide that part of its backlog. All times are task
 * times.
 *
 * @param timestampMs the last batch's timestamp, or a substitute if that was no clock reading
 * @param minDelayMs the least age of a timestamp on its arrival
 * @param hiddenLagMs how far the timestamps may be ahead of the send time
 * @param lagMs how far the send time was behind {@code arrivalTimeMs}
 * @param stallStartMs with {@code stallEndMs}, the span of the stalls that the timestamps have not
 *     passed
 */
record SendClock(
    long arrivalTimeMs,
    long timestampMs,
    long minDelayMs,
    long hiddenLagMs,
    long lagMs,
    long stallStartMs,
    long stallEndMs,
    @Since(Revision.V5) SlowBacklog backlog) {
  /**
   * A producer that nothing holds back gains a second in this many, unless {@link SlowBacklog}
   * finds it slower.
   */
  private static final long CATCH_UP_DIVISOR = 4;

  /**
   * Without a stall, a lasting delay of the timestamps may also be that of a forwarded feed. This
   * bounds the lag that it adds.
   */
  private static final long MAX_SUSPECTED_LAG_MS = 600_000;

  /** The first {@code batch} of a producer that may have been blocked since {@code sendTimeMs}. */
  static SendClock create(BatchSender.Producer batch, long sendTimeMs, long nowMs) {
    boolean isClockReading = batch.timestampMs() >= sendTimeMs - MAX_BATCH_INTERVAL_MS;
    long startMs = isClockReading ? Math.min(sendTimeMs, batch.timestampMs()) : sendTimeMs;
    return new SendClock(
            startMs, startMs, MAX_BATCH_INTERVAL_MS, 0, 0, startMs, nowMs, SlowBacklog.NONE)
        .addBatch(batch, isClockReading, nowMs);
  }

  /** Returns the send time as of the last batch. */
  long getSendTimeMs() {
    return Math.min(
        arrivalTimeMs - lagMs,
        backlog.lagMs() > 0 ? timestampMs - backlog.lagMs() : Long.MAX_VALUE);
  }

  /** Returns the lag at {@code nowMs} of a producer that has sent no further batch. */
  long getLagMs(long nowMs) {
    long silenceMs = Math.max(0, nowMs - Math.max(arrivalTimeMs, stallEndMs));
    long slowLagMs = backlog.getLagMs(silenceMs);
    return Math.max(
        lagMs - estimateGainMs(silenceMs, silenceMs),
        slowLagMs > 0 ? slowLagMs + arrivalTimeMs - timestampMs : 0);
  }

  SendClock addStall(long startMs, long endMs) {
    return new SendClock(
        arrivalTimeMs,
        timestampMs,
        minDelayMs,
        hiddenLagMs,
        lagMs,
        stallEndMs > timestampMs ? Math.min(stallStartMs, startMs) : startMs,
        Math.max(stallEndMs, endMs),
        backlog);
  }

  SendClock addBatch(BatchSender.Producer batch, long nowMs) {
    boolean isClockReading =
        batch.timestampMs() > timestampMs || nowMs - batch.timestampMs() <= MAX_CURRENT_LAG_MS;
    return addBatch(batch, isClockReading, nowMs);
  }

  private SendClock addBatch(BatchSender.Producer batch, boolean isClockReading, long nowMs) {
    long newTimestampMs =
        Math.clamp(
            isClockReading ? batch.timestampMs() : timestampMs + (nowMs - arrivalTimeMs),
            timestampMs,
            nowMs);
    long intervalMs = newTimestampMs - timestampMs;
    long stalledMs =
        Math.max(0, Math.min(newTimestampMs, stallEndMs) - Math.max(timestampMs, stallStartMs));
    long gapMs = Math.max(0, intervalMs - (isClockReading ? batch.activeDurationMs() : 0));
    long blockedMs = Math.min(gapMs, stalledMs);
    long pauseMs = gapMs - blockedMs;
    long newHiddenLagMs =
        Math.max(0, hiddenLagMs + blockedMs - estimateGainMs(intervalMs - blockedMs, pauseMs));
    long delayMs = nowMs - newTimestampMs;
    long newLagMs = delayMs + newHiddenLagMs;
    if (delayMs > minDelayMs + MAX_CURRENT_LAG_MS) {
      // A client with a full buffer blocks briefly and often, which leaves no gap to measure. So
      // its send time stands still until that buffer is empty.
      long maxLagMs = Math.max(lagMs + stalledMs, delayMs + MAX_SUSPECTED_LAG_MS);
      long stoppedLagMs = nowMs - (arrivalTimeMs - lagMs) - estimateGainMs(0, pauseMs);
      newLagMs = Math.max(newLagMs, Math.min(stoppedLagMs, maxLagMs));
    }
    var interval =
        new SlowBacklog.Interval(
            timestampMs, newTimestampMs, blockedMs, pauseMs, batch.recordCount());
    return new SendClock(
        nowMs,
        newTimestampMs,
        Math.min(minDelayMs, delayMs),
        newHiddenLagMs,
        newLagMs,
        stallStartMs,
        Math.min(stallEndMs, nowMs),
        backlog.addInterval(interval, newHiddenLagMs));
  }

  /**
   * Returns by how much a producer has caught up in {@code durationMs} without being blocked. The
   * longer the {@code pauseMs} within that, the less likely is a backlog.
   */
  static long estimateGainMs(long durationMs, long pauseMs) {
    long pauseGainMs = (long) ((double) pauseMs * (double) pauseMs / MAX_BATCH_INTERVAL_MS);
    return Math.max(Math.ceilDiv(durationMs, CATCH_UP_DIVISOR), pauseGainMs);
  }
}
