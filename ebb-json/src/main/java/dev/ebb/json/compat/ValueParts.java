package dev.ebb.json.compat;

import dev.ebb.json.jackson.ElementOrder;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Reads and replaces the fields or elements of a value by name. */
final class ValueParts {
  private ValueParts() {}

  static Map<String, @Nullable Object> listParts(Object value) {
    return listParts(value, ElementOrder.listFields(value.getClass()));
  }

  /** Returns the elements of a container, or else the values of {@code fields}. */
  static Map<String, @Nullable Object> listParts(Object value, List<Field> fields) {
    var parts = new LinkedHashMap<String, @Nullable Object>();
    switch (value) {
      case Collection<?> elements ->
          elements.forEach(part -> parts.put(Integer.toString(parts.size()), part));
      case Object[] array -> parts.putAll(listParts(Arrays.asList(array)));
      case Optional<?> optional -> parts.put("0", optional.orElse(null));
      case AtomicReference<?> reference -> parts.put("0", reference.get());
      case Map<?, ?> map -> map.forEach((key, part) -> parts.put(String.valueOf(key), part));
      default -> {
        List<@Nullable Object> values = ElementOrder.readFields(value, fields);
        for (int index = 0; index < fields.size(); index++) {
          parts.putIfAbsent(fields.get(index).getName(), values.get(index));
        }
      }
    }
    return parts;
  }

  /** Returns {@code value}, or a copy if it is immutable. */
  @SuppressWarnings("unchecked") // A part is replaced by one of its own class.
  static Object replaceParts(Object value, Map<String, Object> changes)
      throws ReflectiveOperationException {
    switch (value) {
      case List<?> list -> {
        return replaceElements((List<Object>) list, changes);
      }
      case Collection<?> elements -> {
        return refillCollection(elements, replaceElements(new ArrayList<>(elements), changes));
      }
      case AtomicReference<?> _ ->
          ((AtomicReference<@Nullable Object>) value).set(changes.get("0"));
      case Object[] array -> forEachIndex(changes, (index, part) -> Array.set(array, index, part));
      case Optional<?> _ -> {
        return Optional.ofNullable(changes.get("0"));
      }
      case Map<?, ?> map -> {
        return replaceValues((Map<Object, Object>) map, changes);
      }
      case Record record -> {
        return replaceComponents(record, changes);
      }
      default -> {
        var remaining = new LinkedHashMap<>(changes);
        for (Field field : ElementOrder.listFields(value.getClass())) {
          if (remaining.containsKey(field.getName())) {
            field.set(value, remaining.remove(field.getName()));
          }
        }
      }
    }
    return value;
  }

  /** Returns {@code collection} with only {@code elements}, or a copy if it is immutable. */
  @SuppressWarnings("unchecked") // The elements keep their classes.
  static Collection<?> refillCollection(Collection<?> collection, List<?> elements) {
    var target = (Collection<Object>) collection;
    try {
      target.clear();
      target.addAll(elements);
      return target;
    } catch (UnsupportedOperationException _) {
      if (target instanceof SortedSet<Object> sorted) {
        var copy = new TreeSet<Object>(sorted.comparator());
        copy.addAll(elements);
        return Collections.unmodifiableNavigableSet(copy);
      }
      return target instanceof Set
          ? Collections.unmodifiableSequencedSet(new LinkedHashSet<>(elements))
          : Collections.unmodifiableList(elements);
    }
  }

  private static List<Object> replaceElements(List<Object> list, Map<String, Object> changes) {
    try {
      forEachIndex(changes, list::set);
      return list;
    } catch (UnsupportedOperationException _) {
      return Collections.unmodifiableList(replaceElements(new ArrayList<>(list), changes));
    }
  }

  private static Map<Object, Object> replaceValues(
      Map<Object, Object> map, Map<String, Object> changes) {
    try {
      map.replaceAll((key, part) -> changes.getOrDefault(String.valueOf(key), part));
      return map;
    } catch (UnsupportedOperationException _) {
      return Collections.unmodifiableMap(replaceValues(new LinkedHashMap<>(map), changes));
    }
  }

  private static Object replaceComponents(Record record, Map<String, Object> changes)
      throws ReflectiveOperationException {
    Map<String, @Nullable Object> parts = listParts(record);
    parts.putAll(changes);
    List<RecordComponent> components = List.of(record.getClass().getRecordComponents());
    Constructor<?> constructor =
        record
            .getClass()
            .getDeclaredConstructor(
                components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    return constructor.newInstance(
        components.stream().map(component -> parts.get(component.getName())).toArray());
  }

  private static void forEachIndex(
      Map<String, Object> changes, BiConsumer<Integer, Object> action) {
    changes.forEach((name, part) -> action.accept(Integer.valueOf(name), part));
  }

  static boolean isImmutable(@Nullable Object value) {
    return switch (value) {
      case null -> true;
      case String _, Boolean _, Character _, Enum<?> _, UUID _, Temporal _, Duration _ -> true;
      case Byte _, Short _, Integer _, Long _, Float _, Double _, BigDecimal _ -> true;
      case Record _, Optional<?> _ ->
          listParts(value).values().stream().allMatch(ValueParts::isImmutable);
      default -> false;
    };
  }
}
