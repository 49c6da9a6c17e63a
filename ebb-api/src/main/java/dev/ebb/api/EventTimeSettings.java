package dev.ebb.api;

import java.time.Duration;

/**
 * How {@link Stream#trackEventTime} derives watermarks. Start with {@link #of}.
 *
 * @param maxDisorder how far a watermark trails the event times
 * @param idleTimeout how long a partition without records holds the watermark back
 * @param maxSkew how far an event time may be ahead of the task's time, and how far a clock may
 *     jump back or stand still
 * @param maxDelay how far rising event times may stay behind the task's time, and still hold the
 *     watermark back
 * @param isInputOptional whether the input can be idle before its first record
 */
public record EventTimeSettings(
    Duration maxDisorder,
    Duration idleTimeout,
    Duration maxSkew,
    Duration maxDelay,
    boolean isInputOptional) {
  private static final Duration DEFAULT_MAX_SKEW = Duration.ofMinutes(5);
  private static final Duration DEFAULT_MAX_DELAY = Duration.ofDays(1);

  /** Returns settings with a {@code maxSkew} of five minutes, and a {@code maxDelay} of a day. */
  public static EventTimeSettings of(Duration maxDisorder, Duration idleTimeout) {
    return new EventTimeSettings(
        maxDisorder,
        idleTimeout,
        DEFAULT_MAX_SKEW,
        DEFAULT_MAX_DELAY,
        /* isInputOptional= */ false);
  }

  /** Returns settings that ignore a clock that is over {@code newMaxSkew} ahead or behind. */
  public EventTimeSettings withMaxSkew(Duration newMaxSkew) {
    return new EventTimeSettings(maxDisorder, idleTimeout, newMaxSkew, newMaxSkew, isInputOptional);
  }

  /** Returns settings with which windows do not wait for the input's first record. */
  public EventTimeSettings withOptionalInput() {
    return new EventTimeSettings(
        maxDisorder, idleTimeout, maxSkew, maxDelay, /* isInputOptional= */ true);
  }

  /** Returns how far a current event time can be behind another that arrives with it. */
  public Duration getMaxLag() {
    return maxDisorder.plus(maxSkew);
  }

  /** Returns how old a delayed feed's event times can be on arrival. */
  public Duration getMaxAge() {
    return maxDisorder.plus(maxDelay);
  }
}
