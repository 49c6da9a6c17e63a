package dev.ebb.simulation;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the heap that an object keeps reachable, without the simulated disks, networks and
 * other nodes. Unlike a measurement after a garbage collection, it is deterministic.
 */
public final class ReachableHeap {
  private static final int OBJECT_BYTES = 32;
  private static final List<String> EXCLUDED_PACKAGES =
      List.of("dev.ebb.simulation.", "dev.ebb.simulated.");
  private static final List<String> INSPECTED_PACKAGES = List.of("dev.ebb.", "it.unimi.");

  /** {@code holder} names the last fields on the path to {@code object}. */
  private record Reference(Object object, String holder) {}

  private final List<String> skippedClassNames;
  private final Map<String, Long> bytesByHolder = new HashMap<>();
  private final Map<Class<?>, List<Field>> fieldsByClass = new HashMap<>();
  private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
  private final ArrayDeque<Reference> pending = new ArrayDeque<>();

  /** Measures from {@code root}, without what only instances of {@code skippedClassNames} reach. */
  public ReachableHeap(Object root, String... skippedClassNames) {
    this.skippedClassNames = List.of(skippedClassNames);
    addObject(root, "");
    while (!pending.isEmpty()) {
      Reference next = pending.remove();
      bytesByHolder.merge(next.holder, measureObject(next.object), Long::sum);
      addReferences(next.object, next.holder);
    }
  }

  public long getTotalBytes() {
    return bytesByHolder.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Lists the fields that hold the most. */
  @Override
  public String toString() {
    return bytesByHolder.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(6)
        .toList()
        .toString();
  }

  private static long measureObject(Object object) {
    return OBJECT_BYTES
        + switch (object) {
          case byte[] bytes -> bytes.length;
          case String text -> text.length();
          case long[] numbers -> (long) Long.BYTES * numbers.length;
          default ->
              object.getClass().isArray() ? (long) Integer.BYTES * Array.getLength(object) : 0;
        };
  }

  private void addReferences(Object object, String holder) {
    if (isInPackages(object.getClass(), INSPECTED_PACKAGES)) {
      for (Field field : fieldsByClass.computeIfAbsent(object.getClass(), this::listFields)) {
        addObject(readField(field, object), nameHolder(field, holder));
      }
      return;
    }
    Stream<?> elements =
        switch (object) {
          case Object[] array -> Arrays.stream(array);
          case Collection<?> collection -> collection.stream();
          case Map<?, ?> map -> Stream.concat(map.keySet().stream(), map.values().stream());
          case Optional<?> optional -> optional.stream();
          case CompletableFuture<?> future when !future.isCompletedExceptionally() ->
              Stream.ofNullable(future.getNow(null));
          default -> Stream.empty();
        };
    elements.forEach(element -> addObject(element, holder));
  }

  private void addObject(@Nullable Object object, String holder) {
    if (object != null
        && !isInPackages(object.getClass(), EXCLUDED_PACKAGES)
        && !skippedClassNames.contains(object.getClass().getName())
        && visited.add(object)) {
      pending.add(new Reference(object, holder));
    }
  }

  private List<Field> listFields(Class<?> type) {
    return Stream.<Class<?>>iterate(
            type, each -> isInPackages(each, INSPECTED_PACKAGES), Class::getSuperclass)
        .flatMap(each -> Arrays.stream(each.getDeclaredFields()))
        .filter(field -> !Modifier.isStatic(field.getModifiers()))
        .filter(field -> !field.getType().isPrimitive() && field.trySetAccessible())
        .toList();
  }

  /** A buffer's array counts for the field that has the buffer. */
  private static String nameHolder(Field field, String parentHolder) {
    return field.getName().equals("array")
        ? parentHolder
        : field.getDeclaringClass().getSimpleName() + "." + field.getName();
  }

  private static @Nullable Object readField(Field field, Object object) {
    try {
      return field.get(object);
    } catch (IllegalAccessException e) {
      throw new AssertionError(field + " is not readable", e);
    }
  }

  private static boolean isInPackages(Class<?> type, List<String> prefixes) {
    return prefixes.stream().anyMatch(type.getName()::startsWith);
  }
}
