package dev.ebb.api.codec;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Standard codecs, and codecs derived from the declarations of records.
 *
 * <p>A record is encoded as its components in declaration order, without names. A component may be
 * a primitive or its box, a {@code String}, {@link Bytes}, {@code byte[]}, {@code int[]}, {@code
 * long[]}, an enum, a record, a sealed interface, a {@code List}, a {@code Map}, any other type
 * that {@link #ofFields} supports, or a {@link Nullable} form of these. The engine matches
 * components, subtypes and enum constants by name when it reads what an earlier version of a
 * pipeline wrote.
 *
 * <p>{@code short}, {@code int} and {@code long} are zigzag varints. Malformed input throws {@link
 * DecodingException}.
 */
public final class Codecs {
  public static final Codec<Boolean> BOOLEAN = Primitives.createBoxCodec(Boolean.class);
  public static final Codec<Short> SHORT = Primitives.createBoxCodec(Short.class);
  public static final Codec<Integer> INT = Primitives.createBoxCodec(Integer.class);
  public static final Codec<Long> LONG = Primitives.createBoxCodec(Long.class);
  public static final Codec<Double> DOUBLE = Primitives.createBoxCodec(Double.class);

  /** Encodes text as UTF-8, and keeps unpaired surrogates too. */
  public static final Codec<String> STRING = new StringCodec();

  /** Decodes a view of the input, without copying it. */
  public static final Codec<Bytes> BYTES = new ArrayCodecs.BytesCodec();

  /** Has the format of {@link #BYTES}, but decodes a copy. */
  public static final Codec<byte[]> BYTE_ARRAY = new ArrayCodecs.ByteArrayCodec();

  private static final ClassValue<Codec<?>> DERIVED_CODECS =
      new ClassValue<>() {
        @Override
        protected Codec<?> computeValue(Class<?> type) {
          return new CodecResolver(Map.of()).resolveCodec(type);
        }
      };

  private Codecs() {}

  /**
   * Returns the codec of a record, which need not be public.
   *
   * @throws IllegalArgumentException if a component has an unsupported type
   */
  public static <T extends Record> Codec<T> ofRecord(Class<T> type) {
    return getDerivedCodec(type);
  }

  /**
   * Returns the codec of a record that uses {@code componentCodecs} for the given types, at any
   * depth. Each call defines new classes, so keep the result in a constant.
   */
  public static <T extends Record> Codec<T> ofRecord(
      Class<T> type, Map<Class<?>, Codec<?>> componentCodecs) {
    return new CodecResolver(componentCodecs).resolveCodec(type);
  }

  /**
   * Returns the codec of a sealed interface whose subtypes are records, enums or sealed interfaces.
   *
   * <p>A value starts with the index of its subtype in {@link Class#getPermittedSubclasses}: the
   * order of the {@code permits} clause or, without one, of the declarations.
   */
  public static <T> Codec<T> ofSealed(Class<T> type) {
    if (!type.isSealed() || !type.isInterface()) {
      throw new IllegalArgumentException(type.getName() + " is not a sealed interface");
    }
    return getDerivedCodec(type);
  }

  /**
   * Returns a codec that stores all non-transient fields of a record or a plain class, at any
   * depth. The value and each field may be null. An unsupported type throws {@link
   * UnsupportedTypeException} at the codec's first use.
   */
  public static <T> Codec<T> ofFields(Class<T> type) {
    return ofFields(type, ClassHints.NONE, Map.of());
  }

  /** Like {@link #ofFields(Class)}, but uses {@code fieldCodecs} for the given classes. */
  @SuppressWarnings("unchecked") // The resolver derives a codec of type.
  public static <T> Codec<T> ofFields(
      Class<T> type, ClassHints hints, Map<Class<?>, Codec<?>> fieldCodecs) {
    ClassLoader classLoader = DynamicClasses.findClassLoader(type);
    var codec =
        new Lazy<>(
            () ->
                (Codec<T>)
                    new FieldCodecResolver(hints, classLoader, fieldCodecs)
                        .resolveNullableCodec(type));
    return (ForwardingCodec<T>) codec::get;
  }

  /**
   * Declares that {@code codec} gives two values the same bytes exactly if they are equal. A key
   * needs that for a {@code Format.of}, and for a codec without a schema.
   */
  public static <T> Codec<T> declareCanonical(Codec<T> codec) {
    return new ContainerCodecs.CanonicalCodec<>(codec);
  }

  /** Returns a codec that stores the ordinal. */
  public static <E extends Enum<E>> Codec<E> ofEnum(Class<E> type) {
    return getDerivedCodec(type);
  }

  /** Returns a codec that writes a presence flag before the value. */
  public static <T> Codec<@Nullable T> ofNullable(Codec<T> codec) {
    return new ContainerCodecs.NullableCodec<>(codec);
  }

  /** Returns a codec that decodes to an unmodifiable list. */
  public static <T> Codec<List<T>> ofList(Codec<T> elementCodec) {
    return new ContainerCodecs.ListCodec<>(elementCodec);
  }

  /**
   * Returns a codec that writes entries in the order of their encoded keys, so that equal maps give
   * equal bytes. It decodes to an unmodifiable map that iterates in that order.
   */
  public static <K, V> Codec<Map<K, V>> ofMap(Codec<K> keyCodec, Codec<V> valueCodec) {
    return new MapCodec<>(keyCodec, valueCodec, /* path= */ null);
  }

  @SuppressWarnings("unchecked") // DERIVED_CODECS maps each class to a codec of that class.
  private static <T> Codec<T> getDerivedCodec(Class<T> type) {
    return (Codec<T>) DERIVED_CODECS.get(type);
  }
}
