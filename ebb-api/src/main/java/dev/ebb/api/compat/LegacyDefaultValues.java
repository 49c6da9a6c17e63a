package dev.ebb.api.compat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Copies default values as the first three releases did. Copying part by part keeps a list
 * modifiable and an immutable constant identical, and allows a default that the codec rejects. Only
 * a value with a part of an unknown class is copied through the codec.
 */
public final class LegacyDefaultValues {
  private static final Set<Class<?>> IMMUTABLE_CLASSES =
      Set.of(
          Boolean.class,
          Byte.class,
          Character.class,
          Short.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class,
          BigInteger.class,
          BigDecimal.class,
          String.class,
          UUID.class,
          Bytes.class);

  /** The class of each {@code Map.of} but that with one entry. */
  private static final Class<?> UNMODIFIABLE_MAP_CLASS = Map.of().getClass();

  /** Unlike the unmodifiable views of {@link Collections}, these have no backing collection. */
  private static final Set<Class<?>> CONSTANT_COLLECTION_CLASSES =
      Set.of(
          Collections.emptyList().getClass(),
          Collections.emptySet().getClass(),
          Collections.emptyMap().getClass(),
          Collections.singletonList(0).getClass(),
          Collections.singleton(0).getClass(),
          Collections.singletonMap(0, 0).getClass());

  private LegacyDefaultValues() {}

  @SuppressWarnings("unchecked") // A copy has the class of its original.
  public static <V> Supplier<V> createFactory(V value, Codec<V> codec) {
    return findFactory(value)
        .map(factory -> (Supplier<V>) factory)
        .orElseGet(
            () ->
                hasOnlyConstantFields(value)
                    ? () -> value
                    : () -> codec.fromByteArray(codec.toByteArray(value)));
  }

  private static boolean hasOnlyConstantFields(Object value) {
    for (Class<?> type = value.getClass(); type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        try {
          if (!Modifier.isStatic(field.getModifiers())
              && !(Modifier.isFinal(field.getModifiers())
                  && field.trySetAccessible()
                  && isImmutable(field.get(value)))) {
            return false;
          }
        } catch (IllegalAccessException e) {
          throw new IllegalArgumentException("cannot read the default value " + value, e);
        }
      }
    }
    return !value.getClass().isArray(); // Its elements are no fields.
  }

  @SuppressWarnings("JdkObsolete") // The caller has chosen the LinkedList.
  private static Optional<Supplier<Object>> findFactory(Object value) {
    if (isImmutable(value)) {
      return Optional.of(() -> value);
    }
    Class<?> type = value.getClass();
    return switch (value) {
      case Record record -> findRecordFactory(record);
      case Object[] array ->
          combineParts(Arrays.asList(array), parts -> parts.toArray(array.clone()));
      case List<?> list when type == ArrayList.class -> combineParts(list, ArrayList::new);
      case List<?> list when type == LinkedList.class -> combineParts(list, LinkedList::new);
      case Map<?, ?> map when type == HashMap.class ->
          findMapFactory(new HashMap<>(map), HashMap::new);
      case Map<?, ?> map when type == LinkedHashMap.class ->
          findMapFactory(new LinkedHashMap<>(map), LinkedHashMap::new);
      case Map<?, ?> map when type == UNMODIFIABLE_MAP_CLASS ->
          findMapFactory(new LinkedHashMap<>(map), LinkedHashMap::new)
              .map(factory -> () -> Map.copyOf((Map<?, ?>) factory.get()));
      case TreeMap<?, ?> map when type == TreeMap.class && map.comparator() == null ->
          findMapFactory(new HashMap<>(map), TreeMap::new);
      default -> type.isArray() ? Optional.of(() -> copyPrimitiveArray(value)) : Optional.empty();
    };
  }

  @SuppressWarnings("ReferenceEquality") // List.copyOf returns an unmodifiable list itself.
  private static boolean isImmutable(Object value) {
    return switch (value) {
      case null -> true;
      case Enum<?> _ -> true;
      case List<?> list ->
          list.stream().allMatch(element -> element != null && isImmutable(element))
              && List.copyOf(list) == list;
      case Map<?, ?> map when map.getClass() == UNMODIFIABLE_MAP_CLASS -> isConstantMapValue(map);
      case Record record ->
          listComponents(record).stream().allMatch(LegacyDefaultValues::isImmutable);
      default ->
          IMMUTABLE_CLASSES.contains(value.getClass())
              || value.getClass().getPackageName().equals("java.time")
              || (value.getClass().isArray() && Array.getLength(value) == 0);
    };
  }

  /**
   * Also accepts the immutable values that are copied through the codec outside such a map, where a
   * pipeline may depend on a modifiable copy.
   */
  @SuppressWarnings("ReferenceEquality") // copyOf returns an unmodifiable collection itself.
  private static boolean isConstantMapValue(Object value) {
    return switch (value) {
      case null -> false; // copyOf would throw.
      case Optional<?> optional ->
          optional.stream().allMatch(LegacyDefaultValues::isConstantMapValue);
      case Collection<?> elements ->
          elements.stream().allMatch(LegacyDefaultValues::isConstantMapValue)
              && (CONSTANT_COLLECTION_CLASSES.contains(elements.getClass())
                  || List.copyOf(elements) == elements
                  || Set.copyOf(elements) == elements);
      case Map<?, ?> map ->
          map.entrySet().stream()
                  .allMatch(entry -> entry.getKey() != null && isConstantMapValue(entry.getValue()))
              && (CONSTANT_COLLECTION_CLASSES.contains(map.getClass()) || Map.copyOf(map) == map);
      case Record record when !isImmutable(record) ->
          listComponents(record).stream()
              .allMatch(part -> part == null || isConstantMapValue(part));
      default -> isImmutable(value) || hasOnlyConstantFields(value);
    };
  }

  private static Optional<Supplier<Object>> combineParts(
      Collection<?> parts, Function<List<Object>, Object> combiner) {
    List<Supplier<Object>> factories =
        parts.stream().map(LegacyDefaultValues::findFactory).flatMap(Optional::stream).toList();
    return factories.size() == parts.size()
        ? Optional.of(() -> combiner.apply(factories.stream().map(Supplier::get).toList()))
        : Optional.empty();
  }

  private static Optional<Supplier<Object>> findMapFactory(
      Map<Object, Object> map, UnaryOperator<Map<Object, Object>> copier) {
    return combineParts(
        copier.apply(map).values(),
        values -> {
          Map<Object, Object> copy = copier.apply(map);
          Iterator<Object> remainingValues = values.iterator();
          copy.replaceAll((_, _) -> remainingValues.next());
          return copy;
        });
  }

  private static Optional<Supplier<Object>> findRecordFactory(Record record) {
    Class<?>[] types =
        Arrays.stream(record.getClass().getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);
    return combineParts(
        listComponents(record),
        components -> {
          try {
            Constructor<?> constructor = record.getClass().getDeclaredConstructor(types);
            constructor.setAccessible(true);
            return constructor.newInstance(components.toArray());
          } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("cannot copy the default value " + record, e);
          }
        });
  }

  private static List<Object> listComponents(Record record) {
    var components = new ArrayList<Object>();
    for (RecordComponent component : record.getClass().getRecordComponents()) {
      Method accessor = component.getAccessor();
      accessor.setAccessible(true);
      try {
        Field field = record.getClass().getDeclaredField(component.getName());
        field.setAccessible(true);
        Object fieldValue = field.get(record);
        Object result = accessor.invoke(record);
        // An accessor may return an unmodifiable copy of a field that another method modifies.
        components.add(Objects.equals(fieldValue, result) ? fieldValue : result);
      } catch (ReflectiveOperationException e) {
        throw new IllegalArgumentException("cannot read the default value " + record, e);
      }
    }
    return components;
  }

  private static Object copyPrimitiveArray(Object array) {
    int length = Array.getLength(array);
    Object copy = Array.newInstance(array.getClass().getComponentType(), length);
    System.arraycopy(array, 0, copy, 0, length);
    return copy;
  }
}
