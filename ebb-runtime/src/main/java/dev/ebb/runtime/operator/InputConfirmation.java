package dev.ebb.runtime.operator;

import dev.ebb.runtime.watermark.Watermark;

/** The watermark of an input partition without event times, which only confirms its input. */
final class InputConfirmation implements WatermarkSource {
  private final ChainContext chain;

  InputConfirmation(ChainContext chain) {
    this.chain = chain;
  }

  @Override
  public Watermark loadWatermark() {
    return Watermark.INITIAL;
  }

  @Override
  public void applyStall(Stall stall) {}

  @Override
  public Watermark updateWatermark() {
    return Watermark.ofConfirmation(chain.timeMs);
  }

  @Override
  public long getUpdateTimeMs() {
    return Long.MAX_VALUE;
  }
}
