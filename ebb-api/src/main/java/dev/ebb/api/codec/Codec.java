package dev.ebb.api.codec;

import org.jspecify.annotations.Nullable;

/** A binary encoding of {@code T}. Equal keys must give equal bytes. */
public interface Codec<T extends @Nullable Object> {
  /** Appends {@code value} in a form that delimits itself. */
  void encode(T value, Encoder encoder);

  /** Reads exactly the bytes that {@link #encode} wrote. */
  T decode(Decoder decoder);

  /** Describes the bytes that {@link #encode} writes. */
  default Schema getSchema() {
    return new Schema.Opaque();
  }

  /** Returns the encoding of {@code value} in a new array. */
  default byte[] toByteArray(T value) {
    var encoder = new Encoder();
    encode(value, encoder);
    return encoder.toByteArray();
  }

  /** Decodes the value at the start of {@code bytes}. */
  default T fromByteArray(byte[] bytes) {
    return decode(new Decoder(Bytes.wrap(bytes)));
  }
}
