package dev.ebb.runtime.watermark.compat;

import dev.ebb.runtime.watermark.Watermark;

/** The fields of a watermark that release 0.1.0 stored. */
public record BasicWatermark(long timeMs, boolean isIdle) {
  public static final Watermark INITIAL = new BasicWatermark(0, false).extend();

  public Watermark extend() {
    return new Watermark(timeMs, isIdle, /* isSkewed= */ false, Watermark.ALWAYS_CAUGHT_UP);
  }
}
