package dev.ebb.json.compat;

import dev.ebb.json.jackson.ElementOrder;
import dev.ebb.json.jackson.SerializedFields;
import java.lang.reflect.Field;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The fields in which an object caches its hash code, which a patched time makes stale. */
final class HashCaches {
  private HashCaches() {}

  /** Returns the field with a hash code that {@code value} would not compute again, or null. */
  static @Nullable Field resetCaches(Object value, SerializedFields serializedFields)
      throws IllegalAccessException {
    if (value instanceof Record) {
      return null; // A patch calls its constructor.
    }
    for (Field field : ElementOrder.listInstanceFields(value.getClass())) {
      if ((field.getType() == int.class || field.getType() == Integer.class)
          && !serializedFields.isProperty(value.getClass(), field)
          && holdsHashCode(value, field)) {
        return tryResetCache(value, field) ? null : field;
      }
    }
    return null;
  }

  private static boolean tryResetCache(Object value, Field field) throws IllegalAccessException {
    Object cachedHash = field.get(value);
    field.set(value, getDefaultValue(field));
    boolean isRecomputed = holdsHashCode(value, field);
    field.set(value, isRecomputed ? getDefaultValue(field) : cachedHash);
    return isRecomputed;
  }

  private static boolean holdsHashCode(Object value, Field field) throws IllegalAccessException {
    try {
      int hash = value.hashCode();
      return hash != 0 && Objects.equals(hash, field.get(value));
    } catch (RuntimeException | StackOverflowError _) {
      return false; // The pipeline may never hash this value, such as a cyclic one.
    }
  }

  private static @Nullable Object getDefaultValue(Field field) {
    return field.getType().isPrimitive() ? 0 : null;
  }
}
