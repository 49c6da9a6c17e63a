package dev.ebb.runtime.eventtime;

import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;

/**
 * When a record was sent, by the task's time.
 *
 * @param isKnown false if its timestamp is no send time, so that {@code timeMs} is its arrival
 */
public record SendTime(long timeMs, boolean isKnown) {
  /** A timestamp may precede the start of its sender's backlog by this much. */
  public static final long MAX_CLOCK_ERROR_MS = ProducerClock.MAX_BATCH_INTERVAL_MS;

  public static boolean isCurrent(long timeMs, long nowMs) {
    return timeMs >= nowMs - ProducerClock.MAX_CURRENT_LAG_MS;
  }

  public static SendTime decode(Decoder decoder) {
    long encoded = decoder.readVarLong();
    return new SendTime(encoded >>> 1, (encoded & 1) != 0);
  }

  public void encode(Encoder encoder) {
    encoder.writeVarLong(2 * timeMs + (isKnown ? 1 : 0));
  }

  /** Returns {@code nowMs} unless the record was held back, so that current ones share a time. */
  public SendTime roundToTaskTime(long nowMs) {
    return isCurrent(timeMs, nowMs) ? new SendTime(nowMs, isKnown) : this;
  }
}
