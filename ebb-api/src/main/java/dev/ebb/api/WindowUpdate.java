package dev.ebb.api;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.compat.CodecRules;
import java.util.ArrayList;
import java.util.List;

/**
 * The aggregate of all of one key's records that a window has had so far. It replaces the key's
 * earlier updates of that window, and of {@code replacedWindows}.
 *
 * @param replacedWindows the sessions within {@code window} that have had an update, and that no
 *     earlier update has replaced. Delete their results before you store this one.
 */
public record WindowUpdate<K, A>(
    K key, Window window, A value, Timing timing, List<Window> replacedWindows) {
  static final Codec<List<Window>> WINDOWS_CODEC = Codecs.ofList(Codecs.ofRecord(Window.class));

  /** Creates an update that replaces no other window. */
  public WindowUpdate(K key, Window window, A value, Timing timing) {
    this(key, window, value, timing, List.of());
  }

  /** When an update is emitted. */
  public enum Timing {
    /** When the watermark reaches the window's end. */
    ON_TIME,

    /** Before that: see {@link WindowedStream#emitEvery}. */
    EARLY,

    /** After that: see {@link WindowedStream#allowLateness}. */
    LATE
  }

  static <K, A> Codec<WindowUpdate<K, A>> createCodec(
      Codec<K> keyCodec, Codec<A> valueCodec, boolean isSession) {
    Codec<WindowResult<K, A>> resultCodec = WindowResult.createCodec(keyCodec, valueCodec);
    Codec<Timing> timingCodec = Codecs.ofEnum(Timing.class);
    return new Codec<>() {
      @Override
      public void encode(WindowUpdate<K, A> update, Encoder encoder) {
        resultCodec.encode(new WindowResult<>(update.key, update.window, update.value), encoder);
        timingCodec.encode(update.timing, encoder);
        if (hasReplacedWindows()) {
          WINDOWS_CODEC.encode(update.replacedWindows, encoder);
        }
      }

      @Override
      public WindowUpdate<K, A> decode(Decoder decoder) {
        WindowResult<K, A> result = resultCodec.decode(decoder);
        return new WindowUpdate<>(
            result.key(),
            result.window(),
            result.value(),
            timingCodec.decode(decoder),
            hasReplacedWindows() ? WINDOWS_CODEC.decode(decoder) : List.of());
      }

      @Override
      public Schema getSchema() {
        var fields = new ArrayList<>(((Schema.RecordOf) resultCodec.getSchema()).fields());
        fields.add(new Schema.Member("timing", timingCodec.getSchema()));
        if (hasReplacedWindows()) {
          fields.add(new Schema.Member("replacedWindows", WINDOWS_CODEC.getSchema()));
        }
        return new Schema.RecordOf("WindowUpdate", fields);
      }

      private boolean hasReplacedWindows() {
        return isSession && CodecRules.hasReplacedWindows();
      }
    };
  }
}
