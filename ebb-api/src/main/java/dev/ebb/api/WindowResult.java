package dev.ebb.api;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;

/** The aggregate of one key's records in one window. */
public record WindowResult<K, A>(K key, Window window, A value) {
  static <K, A> Codec<WindowResult<K, A>> createCodec(Codec<K> keyCodec, Codec<A> valueCodec) {
    Codec<Window> windowCodec = Codecs.ofRecord(Window.class);
    return new Codec<>() {
      @Override
      public void encode(WindowResult<K, A> result, Encoder encoder) {
        keyCodec.encode(result.key, encoder);
        windowCodec.encode(result.window, encoder);
        valueCodec.encode(result.value, encoder);
      }

      @Override
      public WindowResult<K, A> decode(Decoder decoder) {
        return new WindowResult<>(
            keyCodec.decode(decoder), windowCodec.decode(decoder), valueCodec.decode(decoder));
      }
    };
  }
}
