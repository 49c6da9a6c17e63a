package dev.ebb.runtime.operator;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import java.util.List;

/**
 * A stream's progress in event time.
 *
 * @param timeMs records with an earlier event time are no longer expected
 * @param isIdle whether the stream has had no records lately
 * @param isSkewed whether its event times stay far behind the clock, as those of a wrong clock do
 * @param caughtUpTimeMs the stream has all that its sources and producers held at this task time
 */
record Watermark(long timeMs, boolean isIdle, boolean isSkewed, long caughtUpTimeMs) {
  /** The {@code caughtUpTimeMs} of a stream without a connector or a reconnecting producer. */
  static final long ALWAYS_CAUGHT_UP = Long.MAX_VALUE;

  static final Watermark INITIAL = new Basic(0, false).extend();

  /** The fields that every handoff has, and all that release 0.1.0 stored. */
  record Basic(long timeMs, boolean isIdle) {
    private static final Codec<Basic> CODEC = Codecs.ofRecord(Basic.class);

    Watermark extend() {
      return new Watermark(timeMs, isIdle, /* isSkewed= */ false, ALWAYS_CAUGHT_UP);
    }
  }

  /** Reads a watermark that ends its handoff. */
  static Watermark decodeHandoff(Decoder decoder) {
    Basic basic = Basic.CODEC.decode(decoder);
    return decoder.getRemaining() == 0
        ? basic.extend()
        : new Watermark(
            basic.timeMs, basic.isIdle, Codecs.BOOLEAN.decode(decoder), decoder.readVarLong());
  }

  /**
   * Returns the watermark of tasks that all read the same inputs, so that their {@code watermarks}
   * differ only while some are behind. One that is behind may still report those inputs as idle.
   */
  static Watermark mergeSiblings(List<Watermark> watermarks) {
    Watermark merged = watermarks.getFirst();
    for (Watermark other : watermarks) {
      if (!other.equals(merged)) {
        merged =
            new Watermark(
                Math.min(merged.timeMs, other.timeMs),
                merged.isIdle && other.isIdle && merged.timeMs == other.timeMs,
                merged.isSkewed && other.isSkewed,
                Math.min(merged.caughtUpTimeMs, other.caughtUpTimeMs));
      }
    }
    return merged;
  }

  Watermark withTime(long newTimeMs) {
    return newTimeMs == timeMs ? this : new Watermark(newTimeMs, isIdle, isSkewed, caughtUpTimeMs);
  }

  /** Returns this watermark such that no stage advances past it, even if it is idle. */
  Watermark markUnconfirmed() {
    return new Watermark(timeMs, isIdle, isSkewed, /* caughtUpTimeMs= */ 0);
  }

  void encodeHandoff(Encoder encoder) {
    var basic = new Basic(timeMs, isIdle);
    Basic.CODEC.encode(basic, encoder);
    if (!equals(basic.extend())) {
      Codecs.BOOLEAN.encode(isSkewed, encoder);
      encoder.writeVarLong(caughtUpTimeMs);
    }
  }
}
