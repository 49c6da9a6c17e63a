package dev.ebb.json;

import dev.ebb.api.codec.DecodingException;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds and corrects the times in which a parsed value differs from the original. A patch is the
 * text of a time, or a map from the names of a value's parts to their patches.
 */
final class TimePatches {
  private TimePatches() {}

  /**
   * Returns null if {@code parsed} has altered none of {@code writtenTimes} that a patch reaches.
   */
  static @Nullable Object createPatch(Object original, Object parsed, Set<Object> writtenTimes) {
    return createPatch(
        original, parsed, writtenTimes, Collections.newSetFromMap(new IdentityHashMap<>()));
  }

  private static @Nullable Object createPatch(
      @Nullable Object original,
      @Nullable Object parsed,
      Set<Object> writtenTimes,
      Set<Object> ancestors) {
    if (original == null || parsed == null) {
      return null;
    }
    if (PresentationRules.isTimeType(parsed.getClass())) {
      return original.getClass() == parsed.getClass()
              && writtenTimes.contains(original)
              && !original.equals(parsed)
          ? PresentationRules.formatTime(original)
          : null;
    }
    if (!ancestors.add(original)) {
      return null;
    }
    var patches = new TreeMap<String, Object>();
    Map<String, @Nullable Object> originalParts = listParts(original);
    listParts(parsed)
        .forEach(
            (name, part) -> {
              Object patch = createPatch(originalParts.get(name), part, writtenTimes, ancestors);
              if (patch != null) {
                patches.put(name, patch);
              }
            });
    ancestors.remove(original);
    return patches.isEmpty() ? null : patches;
  }

  /** Returns {@code value} or a copy. It ignores a part that a deploy has removed or retyped. */
  static Object applyPatch(Object value, Object patch) {
    if (!(patch instanceof Map<?, ?> patches)) {
      return PresentationRules.isTimeType(value.getClass())
          ? PresentationRules.tryParseTime(value.getClass(), patch.toString()).orElse(value)
          : value;
    }
    var changes = new LinkedHashMap<String, Object>();
    listParts(value)
        .forEach(
            (name, part) -> {
              Object partPatch = patches.get(name);
              if (part != null && partPatch != null) {
                changes.put(name, applyPatch(part, partPatch));
              }
            });
    try {
      return changes.isEmpty() ? value : replaceParts(value, changes);
    } catch (ReflectiveOperationException e) {
      throw new DecodingException(
          "cannot restore the times of " + value.getClass().getName() + ": " + e);
    }
  }

  /** The elements of a set have no names, since a changed time changes their order. */
  private static Map<String, @Nullable Object> listParts(Object value) {
    var parts = new LinkedHashMap<String, @Nullable Object>();
    switch (value) {
      case List<?> list -> list.forEach(part -> parts.put(Integer.toString(parts.size()), part));
      case Object[] array -> parts.putAll(listParts(Arrays.asList(array)));
      case Optional<?> optional -> parts.put("0", optional.orElse(null));
      case Map<?, ?> map -> map.forEach((key, part) -> parts.put(String.valueOf(key), part));
      default -> {
        List<@Nullable Object> values = ElementOrder.readFields(value);
        List<Field> fields = ElementOrder.listFields(value.getClass());
        for (int index = 0; index < fields.size(); index++) {
          parts.putIfAbsent(fields.get(index).getName(), values.get(index));
        }
      }
    }
    return parts;
  }

  @SuppressWarnings("unchecked") // A part is replaced by one of its own class.
  private static Object replaceParts(Object value, Map<String, Object> changes)
      throws ReflectiveOperationException {
    switch (value) {
      case List<?> list -> {
        return replaceElements((List<Object>) list, changes);
      }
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
}
