package dev.ebb.api.codec;

/** A codec with the bytes of another one. */
@FunctionalInterface
public interface ForwardingCodec<T> extends Codec<T> {
  Codec<T> getTarget();

  @Override
  default void encode(T value, Encoder encoder) {
    getTarget().encode(value, encoder);
  }

  @Override
  default T decode(Decoder decoder) {
    return getTarget().decode(decoder);
  }

  @Override
  default Schema getSchema() {
    return getTarget().getSchema();
  }
}
