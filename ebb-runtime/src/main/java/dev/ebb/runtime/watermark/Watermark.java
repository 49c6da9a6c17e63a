package dev.ebb.runtime.watermark;

/**
 * A stream's progress in event time, and in the task's time.
 *
 * @param timeMs records with an earlier event time are no longer expected
 * @param isIdle whether the stream has had no records lately
 * @param isSkewed whether its event times stay far behind the clock, as those of a wrong clock do
 * @param confirmedTimeMs the stream has all that was sent to its input topics up to this task time
 */
public record Watermark(long timeMs, boolean isIdle, boolean isSkewed, long confirmedTimeMs) {
  /** A {@code confirmedTimeMs} that stands for the time of the current block. */
  public static final long ALWAYS_CAUGHT_UP = Long.MAX_VALUE;

  public static final Watermark INITIAL = ofConfirmation(0);

  /** Returns the watermark of a stream without event times. */
  public static Watermark ofConfirmation(long confirmedTimeMs) {
    return new Watermark(0, /* isIdle= */ false, /* isSkewed= */ false, confirmedTimeMs);
  }

  public Watermark withTime(long newTimeMs) {
    return newTimeMs == timeMs ? this : new Watermark(newTimeMs, isIdle, isSkewed, confirmedTimeMs);
  }

  public Watermark limitConfirmedTime(long maxTimeMs) {
    return confirmedTimeMs <= maxTimeMs ? this : new Watermark(timeMs, isIdle, isSkewed, maxTimeMs);
  }
}
