package dev.ebb.json.compat;

import dev.ebb.json.jackson.ElementOrder;
import dev.ebb.json.jackson.SerializedFields;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.util.ClassUtil;

/**
 * The fields outside the JSON that an object's constructor and setters compute from its properties.
 * A patched time makes them stale. They are found, and computed again, by constructing copies.
 */
record DerivedFields(Constructor<?> constructor, List<Field> properties, List<Field> fields) {
  /** Returns null unless a constructor reproduces {@code value}, which must not be patched yet. */
  static @Nullable DerivedFields findFields(
      Object value, Supplier<?> parser, Set<?> patchedNames, SerializedFields serializedFields)
      throws IllegalAccessException {
    Class<?> type = value.getClass();
    if (type.isRecord() || ClassUtil.isJDKClass(type)) {
      return null; // A patch calls the constructor of a record.
    }
    var candidates = new ArrayList<>(ElementOrder.listInstanceFields(type));
    // Parameters usually have the order in which their fields are declared.
    var declared = new ArrayList<Field>();
    for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
      declared.addAll(0, List.of(owner.getDeclaredFields()));
    }
    List<Field> properties =
        candidates.stream()
            .filter(
                field ->
                    patchedNames.contains(field.getName())
                        || serializedFields.isProperty(type, field))
            .sorted(Comparator.comparingInt(declared::indexOf))
            .toList();
    candidates.removeAll(properties);
    if (candidates.isEmpty() || hasBackReference(value, properties)) {
      return null;
    }
    Constructor<?>[] constructors = type.getDeclaredConstructors();
    Arrays.sort(
        constructors,
        Comparator.<Constructor<?>>comparingInt(each -> -each.getParameterCount())
            .thenComparing(Constructor::toString));
    for (Constructor<?> constructor : constructors) {
      Object source = hasMutableProperty(value, properties) ? parser.get() : value;
      Object copy = tryConstructCopy(source, constructor, properties);
      if (copy != null) {
        var reproduced = new ArrayList<Field>();
        for (Field field : candidates) {
          if (hasEqualField(source, copy, field)) {
            reproduced.add(field);
          }
        }
        return new DerivedFields(constructor, properties, reproduced);
      }
    }
    return null;
  }

  /** A constructor or setter may modify such a property, so it must get that of another parse. */
  static boolean hasMutableProperty(Object value, List<Field> properties) {
    return !ElementOrder.readFields(value, properties).stream().allMatch(ValueParts::isImmutable);
  }

  /** Updates the patched {@code value} from an equal {@code source}, or returns false. */
  boolean tryRecomputeFields(Object value, Object source) throws IllegalAccessException {
    Object copy = tryConstructCopy(source, constructor, properties);
    if (copy == null) {
      return false;
    }
    for (Field field : fields) {
      if (!hasEqualField(source, copy, field)) {
        field.set(value, field.get(copy));
      }
    }
    return true;
  }

  /** Returns null unless each parameter sets a property to its value in {@code value}. */
  private static @Nullable Object tryConstructCopy(
      Object value, Constructor<?> constructor, List<Field> properties) {
    var remaining = new ArrayList<>(properties);
    var parameters = new ArrayList<Field>();
    for (Class<?> type : constructor.getParameterTypes()) {
      Field property =
          remaining.stream()
              .filter(field -> type.isAssignableFrom(field.getType()))
              .sorted(Comparator.comparing(field -> field.getType() != type))
              .findFirst()
              .orElse(null);
      if (property == null) {
        return null;
      }
      remaining.remove(property);
      parameters.add(property);
    }
    try {
      constructor.setAccessible(true);
      Object copy = constructor.newInstance(ElementOrder.readFields(value, parameters).toArray());
      for (Field field : parameters) {
        if (!hasEqualField(value, copy, field)) {
          return null;
        }
      }
      for (Field field : remaining) {
        setProperty(copy, field, field.get(value));
      }
      return copy;
    } catch (ReflectiveOperationException e) {
      if (e.getCause() instanceof VirtualMachineError error) {
        throw error; // The result must not depend on the stack or the heap.
      }
      return null;
    }
  }

  private static void setProperty(Object target, Field field, @Nullable Object part)
      throws ReflectiveOperationException {
    for (Method method : field.getDeclaringClass().getDeclaredMethods()) {
      if (method.getName().equalsIgnoreCase("set" + field.getName())
          && List.of(method.getParameterTypes()).equals(List.of(field.getType()))) {
        if (!Objects.deepEquals(field.get(target), part)) {
          method.setAccessible(true);
          method.invoke(target, part);
        }
        return;
      }
    }
    field.set(target, part);
  }

  private static boolean hasEqualField(Object first, Object second, Field field)
      throws IllegalAccessException {
    return Objects.deepEquals(field.get(first), field.get(second));
  }

  /** The construction of a copy would make such a part refer to the copy. */
  private static boolean hasBackReference(Object value, List<Field> properties) {
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    var pending = new ArrayDeque<>(List.of(ValueParts.listParts(value, properties)));
    while (!pending.isEmpty()) {
      for (Object part : pending.removeFirst().values()) {
        if (part != null && visited.add(part)) {
          pending.add(ValueParts.listParts(part, ElementOrder.listInstanceFields(part.getClass())));
        }
      }
    }
    return visited.contains(value);
  }
}
