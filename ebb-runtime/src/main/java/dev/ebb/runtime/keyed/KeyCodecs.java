package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.KeyEncoding;
import dev.ebb.api.codec.Schema;
import dev.ebb.runtime.schema.Schemas;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Adapts a pipeline's codecs for use in the store's keys. */
public final class KeyCodecs {
  private record CanonicalCodec<K>(Codec<K> codec) implements Codec<K> {
    @Override
    public void encode(K key, Encoder encoder) {
      KeyEncoding.encodeKey(codec, key, encoder);
    }

    @Override
    public K decode(Decoder decoder) {
      return codec.decode(decoder);
    }

    @Override
    public Schema getSchema() {
      return codec.getSchema();
    }
  }

  private KeyCodecs() {}

  /** Returns a codec that encodes as {@link KeyEncoding} requires. */
  public static <K> Codec<K> toCanonical(Codec<K> codec) {
    return codec.getSchema().streamParts().anyMatch(KeyCodecs::hasKeyForm) || mayUseFormat(codec)
        ? new CanonicalCodec<>(codec)
        : codec;
  }

  /** Returns whether {@code part} may have other bytes in a key than in a value. */
  private static boolean hasKeyForm(Schema part) {
    return part instanceof Schema.ObjectOf
        || part instanceof Schema.Dynamic
        || part instanceof Schema.MapOf
        || part.equals(new Schema.BuiltIn(Pattern.class.getName()));
  }

  /** See {@link Schemas#mayUseFormat}. */
  public static boolean mayUseFormat(Codec<?> codec) {
    return Schemas.mayUseFormat(codec.getSchema());
  }

  /** Returns null if the supplier of the key or {@code codec} rejects it. */
  public static <K> @Nullable Bytes tryEncodeKey(Codec<K> codec, Supplier<K> key) {
    try {
      return Bytes.wrap(codec.toByteArray(key.get()));
    } catch (RuntimeException _) {
      return null;
    }
  }
}
