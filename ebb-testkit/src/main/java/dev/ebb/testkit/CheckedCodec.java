package dev.ebb.testkit;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import java.lang.reflect.Field;
import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A codec that fails the test if a value does not survive a round trip through {@code codec}. */
record CheckedCodec<T>(Codec<T> codec, String description) implements Codec<T> {

  @Override
  public Schema getSchema() {
    return codec.getSchema();
  }

  @Override
  public void encode(T value, Encoder encoder) {
    codec.encode(copyValue(value), encoder);
  }

  @Override
  public T decode(Decoder decoder) {
    return codec.decode(decoder);
  }

  /** Returns what another task would receive for {@code value}. */
  T copyValue(T value) {
    T copy;
    byte[] encoded;
    Decoder decoder;
    try {
      encoded = codec.toByteArray(value);
      // The extra byte exposes a codec that does not delimit its values.
      decoder = new Decoder(Bytes.wrap(Arrays.copyOf(encoded, encoded.length + 1)));
      copy = codec.decode(decoder);
    } catch (RuntimeException e) {
      throw createViolation("fails for " + value + ": " + e, e);
    }
    if (decoder.getRemaining() != 1) {
      throw createViolation(
          "wrote %d bytes for %s, but read %d"
              .formatted(encoded.length, value, encoded.length + 1 - decoder.getRemaining()),
          null);
    }
    if (!areEquivalent(value, copy) || !Arrays.equals(encoded, codec.toByteArray(copy))) {
      throw createViolation("is not lossless: it turns " + value + " into " + copy, null);
    }
    return copy;
  }

  private ContractViolation createViolation(String problem, @Nullable Throwable cause) {
    return new ContractViolation("the codec of " + description + " " + problem, cause);
  }

  /** Compares arrays by content at any depth, and accepts classes that do not define equality. */
  private static boolean areEquivalent(@Nullable Object left, @Nullable Object right) {
    if (Objects.deepEquals(left, right)) {
      return true;
    }
    if (left == null || right == null) {
      return false;
    }
    List<?> leftParts = listParts(left);
    List<?> rightParts = listParts(right);
    if (leftParts == null || rightParts == null) {
      return left.getClass() == right.getClass() && !definesEquality(left.getClass());
    }
    if (leftParts.size() != rightParts.size()) {
      return false;
    }
    if (left instanceof Set || left instanceof Map) {
      return leftParts.stream()
          .allMatch(part -> rightParts.stream().anyMatch(other -> areEquivalent(part, other)));
    }
    return (left instanceof Collection || left.getClass() == right.getClass())
        && IntStream.range(0, leftParts.size())
            .allMatch(index -> areEquivalent(leftParts.get(index), rightParts.get(index)));
  }

  /** Returns null if the parts of {@code value} are unknown, or do not decide its equality. */
  private static @Nullable List<?> listParts(Object value) {
    return switch (value) {
      case Collection<?> elements -> new ArrayList<>(elements);
      case Map<?, ?> map ->
          map.entrySet().stream()
              .map(entry -> Arrays.asList(entry.getKey(), entry.getValue()))
              .toList();
      case Optional<?> optional -> optional.stream().toList();
      case Object[] elements -> Arrays.asList(elements);
      default ->
          definesEquality(value.getClass()) && !value.getClass().getModule().isNamed()
              ? listFieldValues(value)
              : null;
    };
  }

  private static @Nullable List<?> listFieldValues(Object value) {
    var values = new ArrayList<@Nullable Object>();
    try {
      for (Class<?> type = value.getClass(); type != null; type = type.getSuperclass()) {
        for (Field field : type.getDeclaredFields()) {
          if (!Modifier.isStatic(field.getModifiers())) {
            field.setAccessible(true);
            values.add(field.get(value));
          }
        }
      }
      return values;
    } catch (IllegalAccessException | InaccessibleObjectException _) {
      return null;
    }
  }

  private static boolean definesEquality(Class<?> type) {
    try {
      return type.isArray()
          || type.getMethod("equals", Object.class).getDeclaringClass() != Object.class;
    } catch (NoSuchMethodException e) {
      throw new ContractViolation("cannot compare instances of " + type.getName(), e);
    }
  }
}
