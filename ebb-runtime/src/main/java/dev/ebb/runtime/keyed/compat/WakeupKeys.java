package dev.ebb.runtime.keyed.compat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.keyed.StateExpiry;
import dev.ebb.runtime.keyed.TaskState;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the bytes from which the keys of wakeups were decoded. An earlier release may have stored
 * one key under several orders of a set, and a decoded set need not keep its order.
 *
 * <p>If the key's entries have other bytes, the wakeup holds those too. They cannot replace the
 * key, since those of release 0.1.0 are inexact.
 */
final class WakeupKeys {
  /**
   * A key with the bytes that it was decoded from.
   *
   * @param entryEncoding the key's bytes in the store, if the wakeup holds them separately
   */
  record Decoded(Object key, Bytes encoding, @Nullable Bytes entryEncoding) {
    void writeTo(Encoder wakeup) {
      StateExpiry.REMAINING_BYTES.encode(encoding, wakeup);
      if (entryEncoding != null) {
        wakeup.writeByte(ENTRY_ENCODING_TAG);
        wakeup.writeBytes(entryEncoding);
      }
    }
  }

  /** Otherwise, a key is followed by a timer's null flag, or a table's zigzag-encoded number. */
  private static final byte ENTRY_ENCODING_TAG = 3;

  private final KeyVariants variants;
  private IdentityHashMap<Object, Decoded> encodings = new IdentityHashMap<>();

  /** Timers decode their wakeups before they clear the batch. */
  private IdentityHashMap<Object, Decoded> previousEncodings = new IdentityHashMap<>();

  WakeupKeys(TaskState state) {
    variants = new KeyVariants(state);
  }

  private static Decoded decodeWithEncoding(Codec<Object> codec, Decoder decoder) {
    Bytes rest = peekRemaining(decoder);
    Object key = codec.decode(decoder);
    var encoding = new Bytes(rest.array(), rest.offset(), rest.length() - decoder.getRemaining());
    return new Decoded(key, Bytes.wrap(encoding.toByteArray()), readEntryEncoding(decoder));
  }

  private static @Nullable Bytes readEntryEncoding(Decoder decoder) {
    Bytes rest = peekRemaining(decoder);
    if (rest.array()[rest.offset()] != ENTRY_ENCODING_TAG) {
      return null;
    }
    decoder.readByte();
    return Bytes.wrap(decoder.readBytes().toByteArray());
  }

  private static Bytes peekRemaining(Decoder decoder) {
    Bytes rest = decoder.readRaw(decoder.getRemaining());
    decoder.reset(rest.array(), rest.offset(), rest.length());
    return rest;
  }

  Object decodeKey(Codec<Object> codec, Decoder decoder) {
    if (variants.isEmpty()) {
      Object key = codec.decode(decoder);
      var _ = readEntryEncoding(decoder); // A restore may have moved it from a task with variants.
      return key;
    }
    Decoded decoded = decodeWithEncoding(codec, decoder);
    encodings.put(decoded.key, decoded);
    return decoded.key;
  }

  /** {@code entryCodec} encodes {@code key} as in its entries, and may read the store. */
  void encodeKey(Codec<Object> codec, Codec<Object> entryCodec, Object key, Encoder wakeup) {
    if (variants.isEmpty()) {
      codec.encode(key, wakeup);
      return;
    }
    Decoded decoded = findDecoded(key);
    Bytes encoding = decoded == null ? Bytes.wrap(codec.toByteArray(key)) : decoded.encoding;
    Bytes entryEncoding = Bytes.wrap(entryCodec.toByteArray(key));
    new Decoded(key, encoding, entryEncoding.equals(encoding) ? null : entryEncoding)
        .writeTo(wakeup);
  }

  /** Returns null unless {@code key} is from a wakeup of the current batch. */
  @Nullable Decoded findDecoded(Object key) {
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
