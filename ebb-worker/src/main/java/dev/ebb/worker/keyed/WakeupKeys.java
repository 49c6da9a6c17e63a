package dev.ebb.worker.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the bytes from which the keys of wakeups were decoded. An earlier release may have stored
 * one key under several orders of a set, and a decoded set need not keep its order.
 */
final class WakeupKeys {
  /** A key with the bytes that it was decoded from. */
  record Decoded(Object key, Bytes encoding) {}

  private final KeyVariants variants;
  private IdentityHashMap<Object, Bytes> encodings = new IdentityHashMap<>();

  /** Timers decode their wakeups before they clear the batch. */
  private IdentityHashMap<Object, Bytes> previousEncodings = new IdentityHashMap<>();

  WakeupKeys(TaskState state) {
    variants = new KeyVariants(state);
  }

  static Decoded decodeWithEncoding(Codec<Object> codec, Decoder decoder) {
    Bytes rest = decoder.readRaw(decoder.getRemaining());
    decoder.reset(rest.array(), rest.offset(), rest.length());
    Object key = codec.decode(decoder);
    return new Decoded(
        key, new Bytes(rest.array(), rest.offset(), rest.length() - decoder.getRemaining()));
  }

  Object decodeKey(Codec<Object> codec, Decoder decoder) {
    if (variants.isEmpty()) {
      return codec.decode(decoder);
    }
    Decoded decoded = decodeWithEncoding(codec, decoder);
    encodings.put(decoded.key, Bytes.wrap(decoded.encoding.toByteArray()));
    return decoded.key;
  }

  void encodeKey(Codec<Object> codec, Object key, Encoder encoder) {
    Bytes encoding = findEncoding(key);
    if (encoding == null) {
      codec.encode(key, encoder);
    } else {
      StateExpiry.REMAINING_BYTES.encode(encoding, encoder);
    }
  }

  /** Returns null unless {@code key} is from a wakeup of the current batch. */
  @Nullable Bytes findEncoding(Object key) {
    return encodings.isEmpty() && previousEncodings.isEmpty()
        ? null
        : encodings.getOrDefault(key, previousEncodings.get(key));
  }

  void beginBatch() {
    if (!encodings.isEmpty() || !previousEncodings.isEmpty()) {
      previousEncodings = encodings;
      encodings = new IdentityHashMap<>();
    }
  }
}
