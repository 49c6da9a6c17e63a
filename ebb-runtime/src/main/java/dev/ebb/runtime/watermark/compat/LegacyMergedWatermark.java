package dev.ebb.runtime.watermark.compat;

import dev.ebb.runtime.watermark.MergedWatermark;
import dev.ebb.runtime.watermark.Watermark;

/**
 * The {@link MergedWatermark} of earlier releases, which needed a confirmation only from some
 * inputs.
 */
public record LegacyMergedWatermark(
    Watermark current, long holdEndMs, long candidateMs, long candidateTimeMs) {
  public static final LegacyMergedWatermark INITIAL =
      new LegacyMergedWatermark(BasicWatermark.INITIAL, 0);

  public LegacyMergedWatermark(Watermark current, long holdEndMs) {
    this(current, holdEndMs, 0, 0);
  }

  /** Returns the same progress. No input has confirmed any time under the current rules. */
  public MergedWatermark upgrade() {
    return new MergedWatermark(current.limitConfirmedTime(0), holdEndMs);
  }
}
