package dev.ebb.api.codec;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Codecs that wrap other codecs. They are records because the JIT compiler treats the fields of a
 * constant record as constants, and so inlines the wrapped codec.
 */
final class ContainerCodecs {
  private ContainerCodecs() {}

  /** Writes whether {@code value} is present, and returns that. */
  static boolean writePresence(@Nullable Object value, Encoder encoder) {
    Primitives.writeBoolean(value != null, encoder);
    return value != null;
  }

  static void requireValue(String location, @Nullable Object value) {
    if (value == null) {
      throw new NullPointerException(location + " is null, but is not declared @Nullable");
    }
  }

  record NullableCodec<T>(Codec<T> codec) implements Codec<@Nullable T> {
    @Override
    public Schema getSchema() {
      return new Schema.NullableOf(codec.getSchema());
    }

    @Override
    public void encode(@Nullable T value, Encoder encoder) {
      if (writePresence(value, encoder)) {
        codec.encode(Objects.requireNonNull(value), encoder);
      }
    }

    @Override
    public @Nullable T decode(Decoder decoder) {
      return Primitives.readBoolean(decoder) ? codec.decode(decoder) : null;
    }
  }

  record CanonicalCodec<T>(Codec<T> codec) implements ForwardingCodec<T> {
    @Override
    public Codec<T> getTarget() {
      return codec;
    }

    @Override
    public Schema getSchema() {
      return new Schema.Canonical(codec.getSchema());
    }
  }

  /** Rejects null with a message that names {@code location}. */
  record NonNullCodec<T>(Codec<T> codec, String location) implements Codec<T> {
    @Override
    public Schema getSchema() {
      return codec.getSchema();
    }

    @Override
    public void encode(T value, Encoder encoder) {
      requireValue(location, value);
      codec.encode(value, encoder);
    }

    @Override
    public T decode(Decoder decoder) {
      return codec.decode(decoder);
    }
  }

  /**
   * An element with an empty encoding is followed by a padding byte, so that the size of the input
   * bounds the element count.
   */
  record ListCodec<T>(Codec<T> elementCodec) implements Codec<List<T>> {
    private static final int MAX_INITIAL_CAPACITY = 1024;

    @Override
    public Schema getSchema() {
      return new Schema.ListOf(elementCodec.getSchema());
    }

    @Override
    public void encode(List<T> elements, Encoder encoder) {
      encoder.writeVarLong(elements.size());
      for (T element : elements) {
        int previousSize = encoder.getSize();
        elementCodec.encode(element, encoder);
        if (encoder.getSize() == previousSize) {
          encoder.writeByte(0);
        }
      }
    }

    @Override
    public List<T> decode(Decoder decoder) {
      int elementCount = decoder.reserveElements(decoder.readLength());
      if (elementCount == 0) {
        return List.of();
      }
      var elements = new ArrayList<T>(Math.min(elementCount, MAX_INITIAL_CAPACITY));
      for (int index = 0; index < elementCount; index++) {
        int previousRemaining = decoder.getRemaining();
        elements.add(elementCodec.decode(decoder));
        if (decoder.getRemaining() == previousRemaining) {
          decoder.readByte();
        }
      }
      return Collections.unmodifiableList(elements);
    }
  }
}
