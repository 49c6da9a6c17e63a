package dev.ebb.runtime.watermark.compat;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.watermark.Watermark;

/** The fields that every watermark handoff has, and all that release 0.1.0 stored. */
public record BasicWatermark(long timeMs, boolean isIdle) {
  public static final Watermark INITIAL = new BasicWatermark(0, false).extend();

  private static final Codec<BasicWatermark> CODEC = Codecs.ofRecord(BasicWatermark.class);

  /** Reads a watermark that ends its handoff. */
  public static Watermark decodeHandoff(Decoder decoder) {
    BasicWatermark basic = CODEC.decode(decoder);
    return decoder.getRemaining() == 0
        ? basic.extend()
        : new Watermark(
            basic.timeMs, basic.isIdle, Codecs.BOOLEAN.decode(decoder), decoder.readVarLong());
  }

  public static void encodeHandoff(Watermark watermark, Encoder encoder) {
    var basic = new BasicWatermark(watermark.timeMs(), watermark.isIdle());
    CODEC.encode(basic, encoder);
    if (!watermark.equals(basic.extend())) {
      Codecs.BOOLEAN.encode(watermark.isSkewed(), encoder);
      encoder.writeVarLong(watermark.confirmedTimeMs());
    }
  }

  public Watermark extend() {
    return new Watermark(timeMs, isIdle, /* isSkewed= */ false, Watermark.ALWAYS_CAUGHT_UP);
  }
}
