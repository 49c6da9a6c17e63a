package dev.ebb.worker.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Revision;
import dev.ebb.api.codec.Schema;
import dev.ebb.worker.schema.Schemas;

/**
 * Encodes a key as release 0.1.0 did, if its entries are stored that way. That encoding lacks
 * unpaired surrogates and the exact forms of JSON, so it cannot be converted in advance.
 */
final class LegacyKeyCodec<K> implements Codec<K> {
  /** Chooses between two different encodings of a key. It may read the store. */
  @FunctionalInterface
  interface Selector {
    boolean isLegacy(Bytes exactEncoding, Bytes legacyEncoding);
  }

  /** Begins each surrogate in WTF-8. */
  private static final byte SURROGATE_FIRST_BYTE = (byte) 0xED;

  private final TaskState state;
  private final Codec<K> codec;
  private final Selector selector;
  private final boolean mayUseFormat;

  private LegacyKeyCodec(TaskState state, Codec<K> codec, Selector selector) {
    this.state = state;
    this.codec = KeyCodecs.toCanonical(codec);
    this.selector = selector;
    mayUseFormat = KeyCodecs.mayUseFormat(codec);
  }

  /**
   * Returns the codec of the keys in {@code state} that the pipeline encodes with {@code codec}.
   */
  static <K> Codec<K> wrapCodec(TaskState state, Codec<K> codec, Selector selector) {
    return KeyCodecs.mayUseFormat(codec)
            || Schemas.listParts(codec.getSchema()).anyMatch(Schema.Scalar.STRING::equals)
        ? new LegacyKeyCodec<>(state, codec, selector)
        : codec;
  }

  @Override
  public void encode(K key, Encoder encoder) {
    int start = encoder.getSize();
    codec.encode(key, encoder);
    if (state.getSchemas().hasLegacyKeys()
        && (mayUseFormat || mayContainSurrogate(encoder, start))
        && !Revision.getCurrent().isBefore(Revision.V3)) {
      selectEncoding(key, encoder, start);
    }
  }

  @Override
  public K decode(Decoder decoder) {
    return codec.decode(decoder);
  }

  private void selectEncoding(K key, Encoder encoder, int start) {
    var exact = new Bytes(encoder.getArray(), start, encoder.getSize() - start);
    Bytes legacy;
    try {
      legacy = Bytes.wrap(Revision.V1.call(() -> codec.toByteArray(key)));
    } catch (RuntimeException _) {
      return; // Release 0.1.0 could store nothing under this key.
    }
    if (!legacy.equals(exact) && selector.isLegacy(Bytes.wrap(exact.toByteArray()), legacy)) {
      encoder.truncate(start);
      encoder.writeRaw(legacy.array(), legacy.offset(), legacy.length());
    }
  }

  private static boolean mayContainSurrogate(Encoder encoder, int start) {
    for (int index = start; index < encoder.getSize(); index++) {
      if (encoder.getArray()[index] == SURROGATE_FIRST_BYTE) {
        return true;
      }
    }
    return false;
  }
}
