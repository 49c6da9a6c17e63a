package dev.ebb.runtime.eventtime;

import dev.ebb.api.EventTimeSettings;
import dev.ebb.runtime.watermark.WatermarkRange;

/**
 * The highest age at which a partition's records have lately arrived. A feed that is delayed, or
 * uploads periodically, resumes with records of about that age.
 *
 * @param lagMs see {@link WatermarkRange#lagMs}
 * @param timeMs the task time of the batch that had this lag
 */
public record ArrivalLag(long lagMs, long timeMs) {
  public static final ArrivalLag UNKNOWN = new ArrivalLag(WatermarkRange.UNKNOWN_LAG_MS, 0);

  /**
   * Returns the lag after a batch whose earliest event time is {@code earliestMs}. The time since a
   * stall of the {@code producers} does not count, so a batch that follows one lowers no lag.
   */
  ArrivalLag addBatch(
      long earliestMs, ProducerTracker producers, EventTimeSettings settings, long nowMs) {
    long maxCurrentAgeMs = settings.maxDisorder().toMillis() + ProducerClock.MAX_CURRENT_LAG_MS;
    if (lagMs == WatermarkRange.CURRENT_LAG_MS && nowMs - earliestMs <= maxCurrentAgeMs) {
      return this;
    }
    long stallTimeMs = producers.getHold().sendTimeMs();
    long ageMs = Math.min(nowMs, stallTimeMs) - earliestMs;
    long newLagMs = ageMs > maxCurrentAgeMs ? ageMs : WatermarkRange.CURRENT_LAG_MS;
    boolean hasExpired =
        stallTimeMs == Hold.NO_LIMIT && nowMs - timeMs >= settings.idleTimeout().toMillis();
    return newLagMs >= lagMs || hasExpired ? new ArrivalLag(newLagMs, nowMs) : this;
  }
}
