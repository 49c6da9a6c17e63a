package dev.ebb.api.codec;

import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A codec of two functions. */
record FunctionCodec<T>(BiConsumer<T, Encoder> writer, Function<Decoder, T> reader)
    implements Codec<T> {
  /** Returns a codec that stores each value as one of {@code codec}. */
  static <T, S extends @Nullable Object> Codec<T> ofPart(
      Codec<S> codec, Function<T, S> getter, Function<S, T> factory) {
    return new FunctionCodec<>(
        (value, encoder) -> codec.encode(getter.apply(value), encoder),
        decoder -> factory.apply(codec.decode(decoder)));
  }

  static <T, A, B> Codec<T> ofParts(
      Codec<A> firstCodec,
      Function<T, A> firstGetter,
      Codec<B> secondCodec,
      Function<T, B> secondGetter,
      BiFunction<A, B, T> factory) {
    return new FunctionCodec<>(
        (value, encoder) -> {
          firstCodec.encode(firstGetter.apply(value), encoder);
          secondCodec.encode(secondGetter.apply(value), encoder);
        },
        decoder -> factory.apply(firstCodec.decode(decoder), secondCodec.decode(decoder)));
  }

  @SuppressWarnings("unchecked") // A codec is only applied to the type that it was derived for.
  static Codec<Object> eraseType(Codec<?> codec) {
    return (Codec<Object>) codec;
  }

  @Override
  public void encode(T value, Encoder encoder) {
    writer.accept(value, encoder);
  }

  @Override
  public T decode(Decoder decoder) {
    return reader.apply(decoder);
  }
}
