package dev.ebb.api;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import java.util.ArrayList;

/**
 * The aggregate of all of one key's records that a window has had so far. It replaces the key's
 * earlier updates of that window and, for a session, of the sessions within it.
 */
public record WindowUpdate<K, A>(K key, Window window, A value, Timing timing) {
  /** When an update is emitted. */
  public enum Timing {
    /** When the watermark reaches the window's end. */
    ON_TIME,

    /** Before that: see {@link WindowedStream#emitEvery}. */
    EARLY,

    /** After that: see {@link WindowedStream#allowLateness}. */
    LATE
  }

  static <K, A> Codec<WindowUpdate<K, A>> createCodec(Codec<K> keyCodec, Codec<A> valueCodec) {
    Codec<WindowResult<K, A>> resultCodec = WindowResult.createCodec(keyCodec, valueCodec);
    Codec<Timing> timingCodec = Codecs.ofEnum(Timing.class);
    return new Codec<>() {
      @Override
      public void encode(WindowUpdate<K, A> update, Encoder encoder) {
        resultCodec.encode(new WindowResult<>(update.key, update.window, update.value), encoder);
        timingCodec.encode(update.timing, encoder);
      }

      @Override
      public WindowUpdate<K, A> decode(Decoder decoder) {
        WindowResult<K, A> result = resultCodec.decode(decoder);
        return new WindowUpdate<>(
            result.key(), result.window(), result.value(), timingCodec.decode(decoder));
      }

      @Override
      public Schema getSchema() {
        var fields = new ArrayList<>(((Schema.RecordOf) resultCodec.getSchema()).fields());
        fields.add(new Schema.Member("timing", timingCodec.getSchema()));
        return new Schema.RecordOf("WindowUpdate", fields);
      }
    };
  }
}
