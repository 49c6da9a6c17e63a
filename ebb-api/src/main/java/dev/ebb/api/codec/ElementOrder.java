package dev.ebb.api.codec;

import java.lang.reflect.Field;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.Spliterator;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Gives the elements of unordered containers an order that is the same in every JVM. */
final class ElementOrder {
  /** Bounds the inspection of a cyclic value. */
  private static final int MAX_HASH_DEPTH = 16;

  /** Their natural order is consistent with {@code equals}. */
  private static final Set<Class<?>> NATURALLY_ORDERED_CLASSES =
      Set.of(
          String.class,
          Character.class,
          Byte.class,
          Short.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class,
          BigInteger.class,
          UUID.class,
          Instant.class,
          Duration.class,
          LocalDate.class,
          LocalTime.class,
          LocalDateTime.class,
          OffsetDateTime.class,
          ZonedDateTime.class,
          Year.class,
          YearMonth.class);

  /** The fields that a class's hash code may use, or nothing if that depends on the identity. */
  private static final ClassValue<Optional<List<Field>>> HASHED_FIELDS =
      new ClassValue<>() {
        @Override
        protected Optional<List<Field>> computeValue(Class<?> type) {
          if (!ClassFields.overridesHashCode(type)) {
            return Optional.empty();
          }
          if (BuiltInType.findType(type).isPresent()) {
            return Optional.of(List.of());
          }
          return ClassFields.findProblem(type).isPresent()
              ? Optional.empty()
              : Optional.of(new ClassFields(type, _ -> false).getFields());
        }
      };

  /** An item, with the encoding of its sort key if the sort needed that. */
  record Sorted<T>(T item, byte @Nullable [] encoding) {}

  private ElementOrder() {}

  /** Sorts {@code items} by the natural order of their keys, or else by the keys' encodings. */
  @SuppressWarnings("unchecked") // All keys have the same comparable class.
  static <T> List<Sorted<T>> sortItems(
      Collection<? extends T> items, Function<T, Object> keyGetter, Function<T, byte[]> encoder) {
    Class<?> keyClass =
        items.isEmpty() ? Void.class : getClassOf(keyGetter.apply(items.iterator().next()));
    boolean isNatural =
        items.size() < 2
            || ((keyClass.isEnum() || NATURALLY_ORDERED_CLASSES.contains(keyClass))
                && items.stream().allMatch(item -> getClassOf(keyGetter.apply(item)) == keyClass));
    var sorted = new ArrayList<Sorted<T>>(items.size());
    items.forEach(item -> sorted.add(new Sorted<>(item, isNatural ? null : encoder.apply(item))));
    sorted.sort(
        isNatural
            ? (left, right) ->
                ((Comparable<Object>) keyGetter.apply(left.item))
                    .compareTo(keyGetter.apply(right.item))
            : (left, right) -> Arrays.compareUnsigned(left.encoding, right.encoding));
    return sorted;
  }

  static boolean hasEncounterOrder(Collection<?> collection) {
    return collection.spliterator().hasCharacteristics(Spliterator.ORDERED);
  }

  /** Returns whether the hash code of {@code value} is known to be the same in every JVM. */
  static boolean hasContentHash(Object value) {
    return hasContentHash(value, 0);
  }

  private static boolean hasContentHash(@Nullable Object value, int depth) {
    Predicate<@Nullable Object> partCheck =
        part -> depth < MAX_HASH_DEPTH && hasContentHash(part, depth + 1);
    return switch (value) {
      case null -> true;
      case String _ -> true;
      case Collection<?> elements ->
          (elements instanceof List || elements instanceof Set)
              && elements.stream().allMatch(partCheck);
      case Map<?, ?> map -> partCheck.test(map.keySet()) && partCheck.test(map.values());
      case Optional<?> optional -> optional.stream().allMatch(partCheck);
      default ->
          HASHED_FIELDS
              .get(value.getClass())
              .filter(
                  fields ->
                      fields.stream()
                          .allMatch(field -> partCheck.test(ClassFields.readField(field, value))))
              .isPresent();
    };
  }

  private static Class<?> getClassOf(@Nullable Object value) {
    return switch (value) {
      case null -> Void.class;
      case Enum<?> constant -> constant.getDeclaringClass();
      default -> value.getClass();
    };
  }
}
