package dev.ebb.worker.operator;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;

/**
 * A stream's progress in event time.
 *
 * @param timeMs records with an earlier event time are no longer expected
 * @param isIdle whether the stream has had no records lately, so that others need not wait for it
 */
record Watermark(long timeMs, boolean isIdle) {
  static final Watermark INITIAL = new Watermark(0, false);
  static final Codec<Watermark> CODEC = Codecs.ofRecord(Watermark.class);
}
