package dev.ebb.runtime.operator;

import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.HashSet;
import java.util.Set;

/**
 * The sizes of <em>flat</em> classes: numbers, enums and records of flat components. An instance of
 * one cannot be large, so it need not be encoded to estimate its size.
 */
final class FlatSizes {
  static final int NOT_FLAT = -1;

  /** A wider class is measured like any other, which also bounds the work here. */
  private static final int MAX_BYTES = 1024;

  private static final ClassValue<Integer> SIZES =
      new ClassValue<>() {
        @Override
        protected Integer computeValue(Class<?> type) {
          return computeSize(type, new HashSet<>());
        }
      };

  private FlatSizes() {}

  /** Returns eight bytes for each number or constant in {@code type}, or {@link #NOT_FLAT}. */
  static int getSize(Class<?> type) {
    return SIZES.get(type);
  }

  private static int computeSize(Class<?> type, Set<Class<?>> enclosingTypes) {
    if (type.isPrimitive() || type.isEnum() || MethodType.methodType(type).hasWrappers()) {
      return Long.BYTES;
    }
    if (!type.isRecord() || !enclosingTypes.add(type)) {
      return NOT_FLAT;
    }
    int size = 0;
    for (RecordComponent component : type.getRecordComponents()) {
      int componentSize = computeSize(component.getType(), enclosingTypes);
      size += componentSize;
      if (componentSize == NOT_FLAT || size > MAX_BYTES) {
        return NOT_FLAT;
      }
    }
    enclosingTypes.remove(type);
    return size;
  }
}
